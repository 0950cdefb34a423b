# Application cursors stayed inside a completed snapshot

Found by a model tester of the connectors. A consumer with application cursors read a snapshot until it was caught up. Then 200 keys were each put twice, and its next run got about 270 of the 400 puts.

**Cause.** A shard's cursor was offered to the application only with a change of that shard, or every 10 s. A partition whose last snapshot page is empty advances without a change, so the stored cursor stayed
inside the snapshot. Tenure committed the reader's own position, and that copy decided `untilCaughtUp`, `isSnapshotComplete` and the lag. The next owner took those snapshots again, and got one row for two puts.

**Fix.** Tenure's copy is now what the application has acknowledged as stored, so none of the three can be ahead of it. A shard whose stored cursor is inside a snapshot, or short of the target,
is offered at every advance, and a poll without changes returns early for that. Offering all cursors once before finishing was the smaller change, but a crash or a rebalance after the snapshot would have had the same effect.

**Cost.** More transactions without changes during a snapshot or a catch-up. The lag of an idle shard shows up to 14 s instead of 4 s. An application that never stores the cursors of an empty poll, against the manual, no longer finishes.

**Test.** `RestoredOutputTest.finishesOnlyOnceTheApplicationHasStoredTheEndOfItsSnapshot`.

`mirror_log_misses_changes_after_restart` is the same bug in the example `PostgresMirror`.
