# A node in a crash loop was never replaced

**Found** by a model tester of replication.

**Symptom.** A node died after each registration. Its partitions kept two replicas, beside three healthy hosts.

**Cause.** Each change of the node restarted both `rebuild_delay` and the timer for a node that joins nothing.

**Fix.** The second timer runs while a partition waits for the node, whether that is up or down, and only a join restarts it. A failure sets it back to the node's first failure since it was in sync wherever it is needed, so joining some
partitions in each life does not help. A new manager leader still starts the timer anew.

**Cost.** A node that fails twice in a catch-up of over five times `rebuild_delay` loses replicas, at the rebuild's concurrency, until its next join.

**Test.** `PlacementPlannerTest.replacesNodeThatKeepsFailingBeforeItIsInSync`.
