# A backup failed at its end if its endpoint had died

`backup_fails_after_endpoint_failover` was found by a model tester of the operator's tools.
It copied every key through the failover, then exited with 3 and wrote no manifest.

**Cause.** Later steps opened new connections to `--endpoints`, once and without a retry. So did the last step of a restore, and each snapshot of a continuous backup.

**Fix.** All of them go through `ClusterConnector`, which falls back to up to eight nodes of the last map, retries for `--timeout`, and checks the cluster's id.
A restore whose last change has an unknown outcome repeats it, and accepts a refusal if the map shows that change.

The open client's map was rejected as the source of base indexes, because it can be outdated.

**Limit.** The first connection needs one of `--endpoints`. A continuous backup refreshes its list of nodes only with each snapshot.

**Test.** `ContinuousBackupTest.takesSnapshotAfterItsOnlyEndpointHasStopped`. No test covers the repeated change of a restore.
