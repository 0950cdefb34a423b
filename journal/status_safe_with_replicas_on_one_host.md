# Status called a restart safe with two replicas on one host

**Found** by a model tester of the operator's tools.

**Symptom.** A node's volume was started on a machine that had another node. `tenure status --wait` exited with 0, and a restart of that machine stopped every partition.

**Cause.** Health counted in-sync members, not their hosts. With no third host, no move started, so none was reported as stuck.

**Fix.** A partition is degraded while its in-sync members span fewer than three hosts, and the problem names the nodes that share one. The reason of an unavailable partition counts hosts too.
The deployment page no longer allows restarting a whole zone unconditionally, because a zone can hold two replicas.

**Not covered.** Managers report no host label, so two managers on one machine go unnoticed.

**Cost.** None.

**Test.** `ClusterHealthTest.forbidsRestartWhileInSyncReplicasShareHost`.
