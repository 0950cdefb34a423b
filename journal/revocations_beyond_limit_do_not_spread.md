# A full list kept a new revocation from spreading

Known from reading. Once the managers stored 30,000 tokens or certificates, a new one in one node's file was refused only there, however old the stored ones were.

**Cause.** The leader filled the list in the order of arrival. Only an entry that some file lacks needs to be stored.

**Fix.** If the list is full, such an entry replaces the oldest that every node's file lists. The leader waits for a report of each node that is up, and counts the last report of one that is down.
The change is an ordinary addition and withdrawal, so the rules that managers apply are the same.

**What remains.** More than 30,000 entries that some file lacks do not spread: `clocks/revocations_beyond_limit_do_not_spread`. A replaced entry is refused by a manager or a gateway only if its own file lists it.
A higher limit was rejected by calculation: each change sends the whole list to every node, and a file's 16 MiB for 150 nodes exceed a manager's memory. It needs incremental transfers, which were not attempted.

**A second look** found no safe way to spread them.

| Option | Verdict |
| --- | --- |
| Store the newest in place of one that some file lacks | That would admit a credential that is refused today |
| Store 8 bytes of each hash | It covers one file's tokens, but not its certificates or several files, and earlier nodes need whole hashes |
| Refuse to write or load the file | The new revocation would then hold nowhere |
| Write it, and exit with an error | A script would skip the copy to the servers, which is the remedy |

So the commands that change the file and `tenure security check` name the limit on standard error, and a server that loads the file logs an error. That is no fix, and the issue stays listed.
Differing files are a problem in `tenure status` anyway.

**Tests.** `SecurityCommandTest.reportsRevocationsThatTheManagersCannotSpread`, and `ManagerServiceTest.spreadsNewRevocationInPlaceOfOneThatEveryFileLists`. The script's control shows the fix on real processes.
