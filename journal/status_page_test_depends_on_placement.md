# The status page's outage test depended on the placement

A CI run found it: `StatusPageTest.showsDeadManagerAndThenOutageWithoutLeader` waited a minute for a listed lock.

**Cause.** The test kills the managers and a node, and expects that one of its 26 locks is in the 16 partitions that still serve. In six further runs, 1 to 9 were, depending on the placement. With none, the page rightly lists nothing.
The failed run's count was not recorded, so that is an inference.

**Fix.** The test takes a lock in each partition. Its assertions are the same: some locks are listed, and not all. A model's review noted that new locks need not survive the
earlier tests' faults, so it first requires all 26 old ones.

## A second dependency

At load average 74, `namesDeadNodeAndThenItsDamagedStores` saw 59 partitions on a node instead of 48. The test before it pauses another node, and did not wait for its return. By reading, a fourth replica then has two sources:
a second node that is suspected, or a stall of 5 s. Both block the partition, so the spare is needed, and balancing undoes it later. That run's log was not examined. The test now waits for a healthy, balanced cluster before its kill; its assertions are the same.
