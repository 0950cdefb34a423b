# Suspended learners blocked the catch-up of others

**Found by** a model tester of the core. One of four nodes had spent half of its reserve, and had discarded its replicas of 512 partitions. Then another node was killed, and the partitions that needed the full one stalled.
The tester withdrew the script before reporting it. I reproduced the stall in the simulator, where it needs a delay of 30 ms on the full node's answers.

**Cause.** A link has 32 slots for catch-up reads, and a stream keeps its slot until the follower acknowledges. A suspended learner never does.

**Fix.** Streams that a partition waits for have 32 slots of their own.

Reading this also showed that a download stayed urgent, and so could spend the reserve, after the partition had recovered. Its urgency now follows the primary's last order.

**Cost.** Up to twice the catch-up data in flight on a link.

**Tests.** `DiskReserveTest.suspendedReplicasOfOtherPartitionsDelayNoJoin` and `SlowRebuildTest.throttlesSnapshotAgainOnceStallHasEnded`.
