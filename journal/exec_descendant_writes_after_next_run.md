# A descendant of `feed --exec` overwrote newer output

`exec_descendant_writes_after_next_run` was found by an earlier review, and reproduced by a model tester. A child under `setsid -w` or `su -c` survived
SIGTERM to the feed, and wrote its old batch after the next run.

**Cause.** A guard script selected processes by their session id.

**Fix.** The guard is gone. `feed --exec` uses the `Watchdog` of `lock run`, a subreaper that keeps every descendant in its tree. A runner below it starts the command for each
batch, which it reads from a pipe of the JVM through `/proc`. The cost is the start of one small JVM for each run, not for each batch.

**Test.** `ScriptCommandsTest.endsFeedCommandBeforeNextRunDeliversNewerChanges` with `setsid -w`, and `endsDaemonOfFeedCommandWhenFeedEnds`.
