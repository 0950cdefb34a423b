# Readers stayed on a removed replica

**Found by** a model tester of the feed. A node lost its manager link and was drained. Watches and feed readers on its moved replicas got no change and no error.
The script was inconclusive in CI because its proxy had never been committed.

**Cause.** A secondary counted as current while its own map listed it and its primary's connection lived. That connection serves all partitions of the pair, and a primary ends a stream without a message.
Reading found a second gap: the connection counted as alive while the secondary's own pings were answered. If only the primary's connection hung, readers missed the last commit until the idle timeout of 30 to 60 s.

**Fix.** Without a manager link, a secondary is current only shortly after an append for which the primary waited for it. It asks an idle primary for one every second, with the existing request to resend.
A connection is alive only while the primary's frames arrive on it.

| Option | Verdict |
| --- | --- |
| A message that ends the stream | A deposed primary, a lost connection and an eviction would each need their own case, and older nodes refuse an unknown frame |
| No current secondary without a manager link | During a manager outage, readers that cannot reach the primary, or need history that it lacks, would get nothing |

**Cost.** While a node has no manager link, three small frames per idle secondary and second.

**Tests.** `StalledPartitionTest.redirectsReadersOfRemovedReplicaWithoutManagerLink`, `redirectsReadersOfSecondaryThatMissesTheLastCommit` and `keepsReadersOfIdleSecondariesWithoutManagers`.
My first two versions of the first passed without the fix: the drain completed, and the connection closed.
