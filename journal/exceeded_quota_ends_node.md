# An exceeded quota ended the node

Found by a model tester of the assumptions about libraries. With `EDQUOT` in place of `ENOSPC`, the next flush ended the node with 3.

**Cause.** RocksDB resumes only after `ENOSPC`. It takes any other error of a flush for fatal, and refuses all further writes.

**Fix.** That error becomes a `DiskFullException`, and the node opens its stores again within the process, through the start-up's wait for space. The state has no write-ahead log, so the reopened store
replays from the journal, as after a crash. Repeating the write, as for `ENOSPC`, would never succeed.

**Cost and limit.** The node serves nothing while it waits, and registers as a new incarnation. A user or group quota is invisible to `statvfs`, so the reserve does not apply to it; project quotas and those of ZFS are visible.

**Test.** `RocksStateStoreTest.classifiesErrorsOfOperatingSystem` shows the classification. The restart was checked on real processes with the fault shim.
