# A distant replica never rejoined under steady writes

**Found by** a model tester of replication. A node 150 ms away was restarted under a few hundred puts per second. Its partitions kept two replicas for as long as the writes lasted.

**Cause.** A learner must have acknowledged the commit index, which the near secondary keeps ahead of it. The primary held commits for it for a constant 60 ms, which ended before its acknowledgement could arrive.

**Fix.** The hold is 60 ms plus the learner's measured delay, which includes its sync, and at most 500 ms. It ends at the proposal, and is repeated at most every 2 s.

**Cost.** Commits pause once for the learner's delay, which each of them takes anyway after the join.

**Test.** `RejoinTest.admitsDistantReplicaUnderSteadyWrites`.
