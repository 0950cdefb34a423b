# A manager exited on a full disk

**Found** in the documentation, which admitted it, and reproduced by a model tester of the known bugs.

**Cause.** Every failed write ended the process, and so did the write of the pid file at each later start.

**Fix.** The manager waits as a node does, with the same code. Raft cannot continue after a failed write, so the member stops, and starts again from its file like a restarted one. It first writes a probe of
the log's size plus 1 MiB, because each start costs the group a barrier, and a quota does not show in the free space. A failed sync still ends the process.

**Tests.** `ManagerProcessTest.waitsForSpaceAfterAWriteToAFullDisk`. The fault `full_disk` no longer excuses a manager's exit, or restarts it.
