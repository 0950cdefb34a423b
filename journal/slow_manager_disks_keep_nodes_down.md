# Slow manager disks kept nodes down

**Found** by a model tester of replication.

**Symptom.** While every manager's sync took a second, a node that had been paused was never marked up.

**Cause.** A sync blocks the leader's loop, which counts as a pause and starts a grace period of 1 s. Counters are committed every 2 s, so that period hardly ended. It also blocked the end of a suppression,
the promotion in a stalled partition, `partition recover`, and a lost link as a witness.

**Fix.** After a pause the period ends as soon as the leader has heard every node. A node's silence adds up over the leader's running time, so one that was silent for a whole period before the pause is not awaited.
A pause no longer restarts the readmission delay.

Readmitting within the period was rejected: the nodes that suspect the candidate may not have reconnected yet.

**Test.** `ManagerServiceTest.judgesNodesWhileSlowSyncsKeepPausingTheLeader`.
