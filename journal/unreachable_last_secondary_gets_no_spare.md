# A primary that could not reach its last secondary got no spare

**Found by** a model tester who followed a lead from reading. One node of five was down, and another's connections to a third were dropped. The partitions with only those two in sync
timed out for 58 s, until the down node's `rebuild_delay` ended. Status reported no unavailable partition.

**Cause.** The last secondary cannot be evicted. The planner took a partition for blocked only if fewer than two of its nodes were up.

**Fix.** The primary [reports the stall](primary_without_outgoing_links_stays.md), and the leader first promotes the secondary, whose connections may work. If the stall has lasted 5 s more,
the planner replaces one target: a down one at once, or else one that is out of sync, or a secondary. The last two are throttled like any move, because the cause may be a general overload.

**First attempt.** Without a spare node, balancing then returned the primaries to the old node, and they stalled again. A primary now hands over to its only secondary
just if that one's own connection reaches it, unless it cannot serve itself.

**Remaining limit.** If the only other running replica is a learner that the primary cannot reach, and no spare exists, the partition waits: a learner cannot be promoted.

**Cost.** A stall of 8 s can move one replica.

**Test.** `StalledPartitionTest.promotesLastSecondaryIfPrimaryCannotReachIt`, `returnsNoPrimaryToNodeThatCannotReachItsLastPeer` and `addsSpareIfLastTwoMembersCannotReachEachOther`.
