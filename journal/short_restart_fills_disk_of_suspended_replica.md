# One restart made a suspended replica fill its disk

Found by a model tester of [the limits for a needed replica](needed_replica_replays_history_until_disk_is_full.md). A node with 45 MiB free had missed 12 MiB in each of 8 partitions. When another node restarted, its disk fell to 0 bytes and stayed there.

**Cause.** Each partition had its own allowance for a replay, and each urgent snapshot could take half of the same free space. The fallback to the whole log had no limit.

**Fix.** Replays and snapshots count against one measure: the free space, less what was admitted since its measurement. A replayed byte counts four times, for the journal, the archive, the state and its compaction.
A partition replays at most an eighth of that measure. One snapshot at a time may take half of it, and the others only small parts. The fallback stops when a sixteenth of the reserve is left.

**Cost.** The replay before a snapshot is shorter: about a twelfth of the free space, instead of a sixteenth of the reserve.

**Limit.** If neither the snapshot nor the log fits, the partition stays blocked, and no fix exists. If only the log fits, it waits 10 s first, because a learner knows the size of neither, and cannot undo a replay.

**What remains.** A model tester of this fix ran the script three times on saturated cores. Once the free space fell to 0.4 MiB, and returned to 8.3. The suspected cause is that the measure forgets admitted bytes after 2 s, before a slow node has written them.

**A failed reproduction.** Eleven further runs on three saturated cores left at least 9.6 MiB. In the ten that logged them, the measurements of free space were at most 1.1 s apart, so none was stale.
[A ledger](placement-by-bytes.md) has since replaced the measure. Another lead, by reading: the one large snapshot keeps the highest allowance that it has had, while replays take the same space.

**Tests.** `neededReplicasOfManyPartitionsShareTheFreeSpace`, `neededNodeLeavesSpaceIfNeitherSnapshotNorMissedRecordsFit` and `neededNodeReplaysMissedRecordsIfOnlyTheyFit` of `DiskReserveTest`.

**A related lead** was that such a snapshot drops history that the primary still needs. A disk deletes all its history before it reaches the reserve, so that applies only if the state has its own volume, and the reason is then a lack of space. It is unchanged.
