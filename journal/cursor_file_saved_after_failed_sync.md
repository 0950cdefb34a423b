# A cursor was saved after a failed sync

`cursor_file_saved_after_failed_sync` was found by a model tester of the feed. One `fsync` of the output returned `EIO`. The command exited with 3, but the next run
skipped the lost lines.

**Cause.** The `finally` block synced again before it saved the cursor. Linux reports a write-back error once, so that sync succeeded.

**Fix.** A failed sync is permanent in `OutputSink`. The consumer's path and the backup's `LogFollower` end at the first failure, and never sync again.

**Test.** `ScriptCommandsTest.savesNoCursorAfterFailedSyncOfOutput`.
