# One restart during a long move cost a node its replicas

Found by a model tester of [the replacement of nodes in a crash loop](crash_looping_node_is_never_replaced.md), which caused it. A node that had been the target of a move for five times `rebuild_delay` restarted within 4 s, and replicas that it had had in sync were assigned elsewhere.

**Cause.** That fix stopped a restart from resetting the time for which a node had been awaited, and that time also runs for moves.

**Fix.** After a failure, the time counts from the node's first failure since it was last in sync wherever it is needed.

**Test.** `PlacementPlannerTest.countsNoEarlierWaitForAMoveAgainstARestartedNode`.

## Two further causes

The tester's script still failed at times. Planner tests showed two more ways to lose a replica:

- `RepairPlanner` reverses a move whose new target is down, by making the surplus node a target again. It did so for every down target of a moving partition, also one that had been in sync. That matches the failed run, in which the lost replica
  belonged to a partition with a fourth assigned node. Now only a replica that has never been in sync is reversed. The leader knows those from the assignments that it has seen, so after a change of leader the reversal waits for `rebuild_delay`.
- A node can leave an in-sync set before the managers declare it down, or without that. It then still counted as stalled by its long move, and was replaced at once. Now the time starts again when a partition with too few replicas begins to wait for the node.

**Cost.** A node that is stuck in a move and then evicted elsewhere is replaced after a further five times `rebuild_delay`.

**Tests.** `PlacementPlannerTest.keepsRestartingTargetWhileAnotherReplicaMoves` and `countsNoEarlierWaitForAMoveAgainstAnEvictedNode`. The script passed in one run before this fix and in one after it, so only these tests show the two causes.
