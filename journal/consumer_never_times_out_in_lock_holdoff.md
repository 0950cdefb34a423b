# No named consumer ran for an hour after a restore

Found by a model tester of the operator's tools. After a restore or a forced recovery without `--holders-stopped`, a consumer delivered nothing and warned twice a second. `--until-caught-up` did not time out.

**Cause.** An instance and its shards are locks, and the partition grants no lock until every lost lease must have ended. The instance took each refusal for a short outage.

**Fix.** The locks of named consumers are exempt from that wait. They never guaranteed that only one instance processes a change: a replaced one may finish its batch.
An earlier instance checks its locks twice a second, and leaves when that fails. Its commits are refused, and an application's cursors are fenced by the new, higher tokens.

**Cost.** An instance from before the loss can deliver the changes of its last half second, and finish its batch, beside its successor. If the old cluster still runs after a restore, its instances are not waited for.

**Test.** `FeedRecoveryTest.runsConsumerWhileOtherLocksWaitForLostLeases`.
