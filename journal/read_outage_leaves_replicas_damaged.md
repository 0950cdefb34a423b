# A read outage left intact replicas marked as damaged

`read_outage_leaves_replicas_damaged` was found by a model tester of the fixes to disk faults. After 8 s of `EIO` in the value logs of three nodes, partitions stayed at two copies, and `status`
pointed to a forced recovery.

**Cause.** [The repair of unreadable sectors](unreadable_sector_is_never_repaired.md) took an unreadable row for damage of its replica. That mark ends only with a rebuild or a restart, and no rebuild starts while all replicas have it.

**Fix.** That repair is undone, because advice to recover by force is worse than an exit: an unreadable row ends the process again, and the error names the file. A lasting fix must read the row again before it keeps the mark.

**Test.** `ValueLogStoreTest.collectorKeepsRowsThatItCannotRead` requires that the failed read is no damage.
