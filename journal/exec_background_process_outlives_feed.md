# Background processes of `feed --exec` outlived it

`exec_background_process_outlives_feed` was found by a model tester that followed up leads. A command started a writer with `&` and exited with 0.
That writer overwrote the output of the next run.

**Cause.** The guard forgot a session once its command had succeeded.

**Fix.** The [watchdog](exec_descendant_writes_after_next_run.md) ends all descendants with the feed. That alone would lose the background work of an acknowledged batch, and
let it overtake the next batch. So a batch is acknowledged only when its session is empty, and fails after `--timeout`. Waiting for every descendant was rejected, because
`ssh` with `ControlPersist` and similar tools leave a daemon in another session on purpose.

**Test.** `ScriptCommandsTest.acknowledgesBatchOnlyAfterItsBackgroundProcesses`.
