# A move kept its surplus replicas for good

**Found by** the simulator's liveness phase, with seed 15204729. Two moves left a partition with three targets and two surplus nodes. One of those was destroyed.
The partition served with four in-sync replicas, and neither surplus node was ever unassigned.

**Cause.** The targets and the leader waited for each other. A rebuilt replica reports its history as missing until every assigned node has answered that it has nothing older.
The leader kept every surplus node that could return until a *target* reported the whole history. Here only the running surplus replica did: it had deleted
its older records for `retention_bytes`, which a copy cannot tell from a loss. So the dead node stayed assigned, and the targets kept waiting for its answer.

**Fix.** `RepairPlanner.listNeededNodes` unassigns the surplus nodes that are down once any healthy in-sync replica has the whole history, as it did when that replica was a target.
The running ones stay until a target has copied it. A report from outside the in-sync set does not count, because an empty replica also reports that it lacks nothing.

**Wrong guess.** The change to the reversal of moves in [`RepairPlanner` and `JoinProgress`](restart_during_long_move_rebuilds_node.md) is not involved. The rule is from
[the fix that keeps the last copy of the history](rebuilt_replicas_give_up_history.md).

**Cost.** None was measured. The dead node's copy is given up while one running replica has the history, which was already so if that replica was a target.

**Test.** `PlacementPlannerTest.keepsDownSurplusNodeOnlyIfNoInSyncReplicaHasWholeHistory`. Its first case fails without the fix. The seed now ends both moves 0.6 s after the handover.
