# A second instance ended a consumer that was reading its snapshot

**Found** by a model tester of recent fixes. Two instances with application cursors started from a snapshot, one shortly after the other. The first failed with
`cursor does not cover partition 4`, in 5 of 5 rounds.

**Cause.** A regression of [the fix for skipped changes](application_cursors_skip_changes_after_snapshot.md), which offers the cursor of every incomplete shard. A poll can release shards and
return a batch of the others, and the listener hears of that only in the next poll. In between, the released shards still counted as incomplete, and their positions were selected from a cursor that lacked them.

**Fix.** An incomplete shard is offered only if the poll's cursor covers it. Its next owner resumes from the cursor that the application stored last.

**Cost.** None.

**Test.** `RestoredOutputTest.continuesItsSnapshotAfterReleasingShardsToAnotherInstance`.
