# A needed replica refused a snapshot that fit

Found by a model tester of [the limit on a needed replica's reserve](needed_replica_replays_history_until_disk_is_full.md), which caused it. With 20 of 100 MiB of its reserve left, a replica refused a snapshot of 2.5 MB, and its partition stayed unavailable.

**Cause.** Only a snapshot of up to 1 MiB could use the last quarter of the reserve. The fallback to the log never began, because the primary ordered a snapshot again.

**Fix.** A snapshot may always take half of the free space. A larger one that does not fit above the last quarter can still block its partition.

**Test.** `DiskReserveTest.neededNodeStoresSmallSnapshotInTheLastQuarterOfItsReserve`.
