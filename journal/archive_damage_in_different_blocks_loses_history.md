# Damage in three different archive blocks lost intact history

Known from reading, and shown on real processes by a model tester of the known issues. One bit flipped in each replica's archive, in records 32, 62 and 92. The first reader got all 200
changes; the repair then deleted the first 31 everywhere.

**Cause.** A log is one range, so a replica dropped everything up to its damaged block before it had a copy of anything.

| Option | Verdict |
| --- | --- |
| Drop in turn, the replica with the oldest damage first | Needs agreement among the replicas, and fails when damage is found during another's copy |
| A log with holes | Feed, catch-up and retention all assume one range |
| Fetch the block's records, and write them at the block's offset | Chosen. The index, the manifest, the format and the messages stay as they are |

**Fix.** `BlockRepairs` fetches the records through an ordinary history request, checks their epochs and indexes against the file's index, and has the file rewritten and renamed. Writing in place fails on a bad sector.

A read waits for the repair. Hiding the records at once would send a reader from one replica to the next, and give it `CURSOR_EXPIRED` if one read spans all three blocks. After 3 s they are hidden from local readers, but stay on disk
and are still served to peers. A peer's read never waits, or two repairs could wait for each other. The history is dropped only after every other assigned replica has answered three times that it lacks the block.

**Limit.** A damaged index is [rebuilt](damaged_archive_indexes_lose_history.md). A missing file still drops that node's history up to the file: nothing then says which records it held.

**Cost.** One file is rewritten per repair, and a read may wait 3 s.

**Tests.** `LatentDamageTest.repairsDifferentBlocksOnAllReplicasOfPartition` and `dropsHistoryUpToBlockThatIsDamagedOnAllReplicas`.
