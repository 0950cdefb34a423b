# A peer that refused connections was never evicted

**Found by** a model tester of replication. One node's connections to a peer were refused, while that peer still reached it. The partitions with both
timed out for as long as the test ran, and status said `healthy`. With dropped packets instead, the eviction took 0.3 s.

**Cause.** A refusal usually means that a process has ended, and the manager then evicts it in one entry. So a node deferred all reviews of its memberships while a suspected peer's
silence was short. The peer's own pings kept resetting that silence, so no review ever ran: no eviction, handover or scrub.

**Fix.** The deferral counts from the start of the suspicion, and a node defers a review by at most `replica_timeout` however many peers fail in turn.
The peer's pings still count as signs of life, because slow handshakes would otherwise cause false failovers.

**Cost.** None.

**Test.** `StalledPartitionTest.evictsSecondaryThatRefusesConnections`.
