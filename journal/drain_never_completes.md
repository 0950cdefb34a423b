# No drain or move completed on real processes

Found by `AdminCommandsTest`, right after `ce48b53b` had made a move [wait for a scrub](wrong_copy_outvotes_intact_replica.md).

**Cause.** Each review of the move set the scrub's due time to the present. The node's tick compared that with the reading at which the tick began, which is slightly earlier, so the scrub was never due. In the simulator the two readings are equal.

**Fix.** `b6ce3064` marks the scrub as due with the lowest time.

**Cost.** None.

**Test.** `AdminCommandsTest`, which drains a node on a real clock. The simulator cannot show it.
