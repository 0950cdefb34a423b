# One lost cursor stopped a continuous backup in all partitions

`backup_stops_after_partial_recovery` was found by a model tester of the operator's tools.
One partition was recovered by force while another stayed unavailable. The backup then copied nothing, not even the partitions that had lost nothing.

**Cause.** One partition's `CURSOR_EXPIRED` ended the whole chain, and its successor needs a snapshot of every partition.

**Fix.** The follower asks for each partition's lag, leaves the expired ones at their positions, and copies the others until a later chain has caught up.
The chain's complete time no longer advances. A restore already takes each partition from the chain with its highest index.

`snapshotIfExpired` was rejected: it misses deletions, and an empty snapshot would pass unnoticed.

**Limit.** The recovered partition is copied again only once every partition is available. The backup warns about its lag meanwhile.

**Test.** `ContinuousBackupTest.copiesOtherPartitionsWhileOneCursorIsLostAndNoSnapshotSucceeds`.
