# A new manager leader replaced the primaries of nodes that reconnected late

Found in the logs of a saturated cluster of 14 nodes: 2 s after an election, the leader replaced about 1,500 primaries of six healthy nodes at once.

**Cause.** A primary without a manager link is replaced after 1 s if it may have missed a change. A new leader does not know when its predecessor changed a partition, so that applied to every partition,
just when all nodes were reconnecting. It also bypassed the rule that many unlinked nodes are the leader's own fault.

**Fix.** For an earlier leader's changes, the leader waits as long as after a cut of its own links: twice `unlinked_primary_timeout`.

**Rejected.** Followers could note when they applied each change. But an old change is no proof that the primary has it, because no leader may have lasted long enough to check. That partition would stay unavailable.

**Cost.** A partition waits 4 s instead of 1 s if its new primary is cut off from the managers only, before it has learned of its promotion, and the leader then fails.

**Test.** `ManagerServiceTest.keepsPrimariesOfNodesThatReachNewLeaderLate` fails without it. `replacesPrimariesOfManyNodesThatNeverReachNewLeader` has the other bound.
