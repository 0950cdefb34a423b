# A needed replica waited for space for its snapshot

It was the cost of [the fix for a full disk](needed_replica_replays_history_until_disk_is_full.md).

**Cause.** A blocked partition ordered a snapshot, and replayed the missed log only after the snapshot had found no room for 10 s.

**Fix.** A snapshot [states its size](placement-by-bytes.md), so the refusal comes with its first chunk.

**Test.** `DiskReserveTest.neededNodeReplaysMissedRecordsIfOnlyTheyFit`.
