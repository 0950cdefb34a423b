# A primary that could not connect to any peer was never replaced

**Found by** a model tester of replication, who dropped one node's outgoing connections to its peers. Its partitions timed out for over a minute, and status said `healthy`.

**Cause.** Every detector blamed one peer by comparison with another. Here no secondary answered, so none was blamed, and the peers' own connections to the node worked. Nothing reported the stall itself.

**Fix.** A primary reports a partition as *stalled* when records have waited 3 s without any commit, or a read as long for its confirmation (`StallDetector`). Status then calls it unavailable,
and the leader promotes another member (`StallRecovery`). A node whose storage hangs, or that most of the peers it hears do not answer, also reports itself as *impaired*, and is suppressed.
Otherwise balancing would return the primaries to it every few minutes. The same reports cover [hung reads](hung_primary_without_records_stays.md),
[a hung state writer](primary_with_hung_state_store_keeps_partitions.md) and [an unreachable last secondary](unreachable_last_secondary_gets_no_spare.md).

**Overload.** Slow progress is no stall, and the timeout grows with `failure_timeout` when most peers are delayed. An impaired node is never promoted, and one with stalls of its own only after 10 s.
A tenth of the nodes can lose their primaries per 3 s. After two promotions, a partition's further ones wait 10 s, then 20 s and so on, because each restarts the snapshots of its learners.

**Rejected.** A handover: the primary has no acknowledgement from the successor, and skipping that check would permit stale reads. Acting only while at most a tenth of the nodes report stalls:
two faulty nodes of five would then never be handled.

**Cost.** Recovery takes about 4 s, most of it the timeout.

**Test.** `StalledPartitionTest.replacesPrimaryWithoutOutgoingConnections`, `reportsStallAndSpacesPromotionsThatDoNotHelp` and `promotesNoMemberWhileAllDisksHang`.
