# A restart moved replicas between zones

**Found** by a model tester of replication.

**Symptom.** With zones of 1, 3 and 3 nodes, stopping one node gave the smallest zone every partition within 10 s.

**Cause.** The limit per zone and the mean replica count came from the nodes that were up at that moment.

**Fix.** They come from the nodes that keep their replicas, so a restart changes neither. A repair may also use what the running nodes permit, because a blocked partition cannot wait for an absent zone.

Pausing all balancing during a restart was rejected: in a large cluster some node is always away.

**Test.** `PlacementPlannerTest.movesNoReplicaDuringRestart`.
