# A needed replica filled its disk

**Found by** a model tester of [the fix for stalled partitions](suspended_replica_blocks_partition.md). A suspended replica with 45 MiB free had missed 150 MB of puts. When another member was killed, it replayed them until its disk had 0 bytes,
although the state had 2.5 MB. That bug was older. Since that fix, a stall of 4 s had the same effect (`short_stall_fills_disk_of_suspended_replica`).

**Cause.** A replica that a partition needed was exempt from every check of space, in the log and in a snapshot.

**Fix.** Such a replica replays at most a sixteenth of the reserve, and then takes a snapshot, which can be abandoned. An urgent snapshot above half of the free space leaves a quarter of the reserve free.
If it has found no room for 10 s, and the partition is still blocked, the replica replays the rest of the log, because a large state may have missed little.

With both scripts the longest time without a renewal was then below 1 s.

**Cost.** A blocked partition whose snapshot does not fit waits 10 s longer. A snapshot drops the replica's own history.

**Limit.** Several partitions, or the fallback, still filled the disk until [a later fix](short_restart_fills_disk_of_suspended_replica.md).

**Tests.** `DiskReserveTest.neededNodeResumesFromSnapshotIfMissedRecordsDoNotFit` and `shortStallLeavesSuspendedNodeSomeOfItsReserve`.
