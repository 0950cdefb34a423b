# The status page's outage test depended on the placement

A CI run found it: `StatusPageTest.showsDeadManagerAndThenOutageWithoutLeader` waited a minute for a listed lock.

**Cause.** The test kills the managers and a node, and expects that one of its 26 locks is in the 16 partitions that still serve. In six further runs, 1 to 9 were, depending on the placement. With none, the page rightly lists nothing.
The failed run's count was not recorded, so that is an inference.

**Fix.** The test takes a lock in each partition. Its assertions are the same: some locks are listed, and not all. A model's review noted that new locks need not survive the
earlier tests' faults, so it first requires all 26 old ones.
