# The manager leader reported serving partitions as unavailable

**Found** in [the journal of the health model](health-model.md), and reproduced on processes by a model tester of the known bugs.

**Symptom.** All nodes lost their manager links and kept serving. The leader's metrics counted every partition as `partitions_unavailable`.

**Cause.** The leader took a node without a link and without a linked peer for dead. It cannot tell that from its own isolation, and its certificate cannot probe a node.

**Fix.** Such a partition is `unknown`, a new problem with its own critical alert. One with a member that is marked down or has restarted stays `unavailable`. Prometheus has a second source: a node without a link exports
`no_manager_leader`. If none does, `TenurePartitionsUnavailable` fires too, so a total outage pages as before.

**Cost.** Earlier alert rules miss the simultaneous death of all replicas until `TenureNodeDown` fires, so reload `alerts.yaml`.

**Tests.** `ClusterHealthTest.leaderCountsUnlinkedNodeAsRunningOnlyWhileAPeerIsLinked`, whose expectation changed, and `leaderReportsUnlinkedPartitionAsUnavailableIfAMemberIsKnownToHaveFailed`. `PrometheusTest` still requires the earlier alert after it kills every node.
