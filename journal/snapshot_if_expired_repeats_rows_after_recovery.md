# `snapshotIfExpired` repeated all rows after any forced recovery

Found by a model tester of the operator's tools. A recovery that lost no write made a reader get all 20 rows again, under their earlier ids.

**Cause.** A node refuses every cursor below the new generation, and nothing recorded where the kept history ended. A reader that has seen a lost record needs the older rows again, to undo it, and the two cases could not be told apart.

**Fix.** The leader puts the chosen replica's report into the `ForcedRecovery` entry. The configuration keeps that position as a recovery point, after those of the earlier promotions from reports (R7), which may have lost the reader's record too.
The refusal carries the configuration, and the client applies the rule that replicas use for their lost records. If the cursor's last record was kept, the snapshot omits what the cursor covers.

The cursor still expires and the reader still gets a gap, because a recovery removes locks, leased keys and damaged keys without a record.
The points are a list of their own: in `recoveries` they would make the replicas save records and raise an alarm for a loss that the operator has accepted.

**Limits.** All rows still come again if the cursor's last record was lost, even one without a change, or is not known to be kept: the cursor has no primary epoch, its record precedes more recoveries than the list holds (4 to 8), or a server of an earlier build took part.

**Cost.** Up to 8 points of about 10 bytes in the configuration of a partition that was recovered by force. An output that had applied a lost change without saving its cursor no longer gets the older row. [The repair at a gap](snapshot_if_expired_misses_removals.md#review) covers that.

**Tests.** `FeedRecoveryTest.repeatsRowsAfterForcedRecoveryOnlyForCursorWhoseRecordWasLost` and `IndexWindowTest`.
