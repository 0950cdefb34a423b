# The first placement caused failovers

Found in the logs of `failover.yaml` on 8 busy cores, while looking for the cause of its lost leases.

**How it showed.** In four of five starts with 4,096 partitions, the manager replaced the primaries of healthy nodes within 3 s of the placement.
With six nodes, about 1,000 handovers followed, most in the first 25 s.

**Cause.** A node opens all its replicas in one iteration of its loop. With 880 replicas, a cold JVM and a third of a core, that took 1.2 to 1.9 s, and a failover takes 0.5 s of silence.
The manager already waits longer for nodes that return from an outage, but a first start was no such case.

**Fix.** A node reports `starting` from a start before the placement until all its primaries serve. The manager gives it the 4 s of an outage. A new leader that has not heard a node goes by the others' reports.

**Rejected.** A fixed period after the placement would slow every failover of a new cluster. A flag that ended only at the next tick was still set when three simulator tests paused a node, so it now ends in the iteration that starts the last primary.

**Cost.** A node that goes silent during the first placement is replaced after 4 s.

**Test.** `FirstPlacementTest.keepsPrimariesOfNodeThatOpensItsReplicasSlowly` fails without it.
