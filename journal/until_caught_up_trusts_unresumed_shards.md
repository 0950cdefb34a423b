# `untilCaughtUp` trusted the cursors of a dead instance

Known from reading, and reproduced by a model tester of the known bugs. An instance with application cursors was killed, and its output restored to empty. A new instance with `--until-caught-up`
exited with 0 after a second, with none of the 40 changes.

**Cause.** The dead instance still owned the shards. The new one judged them by the cluster's copies of the cursors, which a restore of the output does not change.

**Fix.** With application cursors, an instance counts only cursors and overlays whose version is above the token of its own instance lock, so those written after it joined. Every owner rewrites
its cursors after it has resumed a shard, and when it sees a newer instance. Such an owner no longer carries positions from an earlier overlay into its own, because they may be as stale.

Counting every shard that has a live owner is not enough: that owner may have just acquired it, and not have read the application's cursor yet.

**Condition.** The restore of an output sends the cluster no message. So the lag stays that of the copies until an instance resumes the shard, and instances that ran through the restore must be restarted.

**Cost.** One write of each instance's cursors whenever an instance joins. An instance of an earlier build does not rewrite, so beside one an idle shard may not count as caught up.

**Tests.** `RestoredOutputTest.doesNotFinishAtTheCursorsOfAnInstanceThatHasStopped` and `finishesBesideAnIdleInstance`.
