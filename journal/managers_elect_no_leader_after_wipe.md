# The managers elected no leader after a wipe that followed a cold start

**Found** by seed 15018684 of the simulator.

**Symptom.** All three managers lost power. Two became current, and one of those the leader. 0.1 s later that one's disk was wiped, while the third was not yet current. No leader was elected, and `manager declare-lost` was refused.
An earlier reading of the trace took the declaration for accepted.

**Cause.** The third manager had its barrier, but not yet the entries up to it. It voted only once its own log held the barrier, which needs a leader. And only a manager that had not started Raft accepted a declaration.
So any loss of the leader in that window stopped the group, also without a wipe or a cold start.

**Fix.**
- A manager with a barrier votes for a candidate whose log reaches it. Such a log has every entry that the manager can have forgotten, so this needs no operator.
- A manager that catches up without a leader accepts a declaration, and logs whom it waits for. That covers a vote floor which only the lost store reached.

**Model.** With the new vote, the model of managers has no violation for three managers and two faults in turn (1,867,101 states), five with two at once (745,911), or a replacement with an empty manager at the old address (2,167,801).
It checks safety only.

**Cost.** None.

**Tests.** `StartupRecoveryTest.electsALeaderAfterAWipeBetweenABarrierAndItsAppend`, with a broken variant, and `acceptsADeclarationWhileItCatchesUpWithoutALeader`. The seed passed with this change alone.
