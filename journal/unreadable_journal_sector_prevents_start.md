# An unreadable sector ended its node at every start or read

Left open by [the repair of archive blocks](unreadable_sector_is_never_repaired.md), and shown by a model tester of the known issues. One sector of the journal failed with `EIO`, and the node exited at every start although both peers were intact.
A sector of the value log or a table did the same at each read.

**Cause.** The only repair of those files replaces the stores. An [earlier attempt](read_errors_destroy_intact_data.md) did that after two failed reads, and so destroyed data in an outage of all volumes. Since then the node only exited.

**Fix.** After any failed read that no block repair handles, the node closes its stores and stays running. Each second it reads the file again, and asks the manager leader whether other nodes have its data.

| Finding | Action |
| --- | --- |
| The file is readable | It opens its stores again |
| A partition lacks two intact replicas elsewhere, or no leader answers | The same, because the node can serve until its next read of that sector |
| Other reads in that directory fail too | It waits |
| For 15 s only that part of the file fails, and the leader confirms | It moves its stores aside and is rebuilt |
| After 15 s the leader does not confirm | It opens its stores again |

The leader confirms if the node is in no in-sync set, and each of its partitions has a replica with complete history under the same `retention` and [without `retention_bytes`](read_error_discards_longest_history.md). That excludes [peers with shorter history](second_read_error_drops_last_history.md).
The nodes of a common outage cannot all be confirmed, because each needs two others that run.

**Limits.** While the peers' history is limited by their disks, the leader cannot know whether this node has more, and the operator decides. Later fixes cover [a bad sector on all three replicas](rebuild_stops_peers_with_unreadable_sectors.md) and [an unreadable `identity` or `owner` file](failed_calls_at_start.md).

**Cost.** A node with a bad sector is out of service for 15 s before its rebuild. A manager of an earlier release does not answer, so nothing is replaced until the managers are upgraded.

**Tests.** `replacesStoresThatPeersHaveAfterLastingFailedRead` and `reopensStoresThatNoOtherNodeHasAfterFailedRead` of `NodeProcessTest`, `ReadFailureRecoveryTest`, `ManagerServiceTest.confirmsRedundancyOnlyOfEvictedNodeWhosePeersHaveItsHistory` and `RocksStateStoreTest.namesTableThatCannotBeRead`.
