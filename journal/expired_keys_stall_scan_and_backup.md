# A mass expiry stalls scans and backups

A model noted it with [the fix for scans](scan_waits_for_expired_keys.md). It is open. After a million keys of one partition had expired, a scan failed at a timeout of 1 s and a backup at one of 2 s. The default of 10 s needs several times as many keys.

**Cause.** A page cannot end at a skipped row, because the client continues after the last row that it got. So one call reads every expired row of its range.
A snapshot's page must equal the state at its index, so it waits for their expiry, and that is no progress to a backup.

**A fix** needs a page that names the key to continue from and may be empty, in the scan's result, the merge of partitions and the snapshot's loader, and only for clients that ask for it. It was not attempted.

**Test.** The script of the same name.
