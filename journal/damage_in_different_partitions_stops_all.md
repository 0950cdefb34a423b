# Three flipped bits in different partitions stopped the cluster

Known from reading, and shown on real processes by a model tester of the known issues. One value was damaged on each of three nodes, in three partitions. Three gets
made all nodes move their stores aside, although each value was intact on two replicas.

**Cause.** Only a snapshot or a digest confined damage to its replica. Any other read threw the exception on a worker, which ends the node's runtime.

**Fix.** All reads of a serving primary go through `RowLoader` or `CommittedState.readWrittenState`, and both now report damage to the replica's existing listener. The primary
hands over, and the replica is deleted once two others are in sync. A get, write or scan that needed the row is refused without effect, and the client repeats it at the successor. A claim and the TTL sweep wait for the handover.

Leaving the failed task in the load queue was simpler, but would block every later cache miss of the partition while no successor exists. A batch of loads spans partitions, so a failed one is repeated row by row.

**Limits.** Damage that start-up reads (the journal, leases, request ids) or that stops a RocksDB compaction still moves one node's stores aside: without them there is no replica to hand over from. Repairs copy whole replicas.
If every in-sync replica of one partition has a damaged row, the partition serves its other keys, but gets no new replica from a snapshot until a forced recovery.

**Cost.** None without damage.

**Test.** `LatentDamageTest.rebuildsOnlyReplicasWhoseStateCallFindsDamaged`, for a get, a conditional put, a claim and a scan.
