# One restart during a long move cost a node its replicas

Found by a model tester of [the replacement of nodes in a crash loop](crash_looping_node_is_never_replaced.md), which caused it. A node that had been the target of a move for five times `rebuild_delay` restarted within 4 s, and replicas that it had had in sync were assigned elsewhere.

**Cause.** That fix stopped a restart from resetting the time for which a node had been awaited, and that time also runs for moves.

**Fix.** After a failure, the time counts from the node's first failure since it was last in sync wherever it is needed.

**Test.** `PlacementPlannerTest.countsNoEarlierWaitForAMoveAgainstARestartedNode`.

**Still open.** The tester's script fails after this fix too. In that run the restarted node lost a replica of a partition that was itself moving, and whose fourth assigned node was in sync. Whether that is the same cause was not examined.
