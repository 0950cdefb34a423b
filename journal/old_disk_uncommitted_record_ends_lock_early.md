# An uncommitted record on an old disk copy ended a new lock early

Found by a model tester of [the fix for old copies](old_disk_clock_ends_lock_early.md). A primary appended records after a freeze of the other replicas, was deposed, and its directory was copied.
It rejoined, a lock was granted, and all nodes restarted, it from the copy. A second caller got the lock up to 11 s before the first one's deadline.

**Cause.** An outdated store fell back to the time of its last record. That record had never committed, and its time included the freeze, which the partition had missed.

**Fix.** The store falls back to its last applied record. A replay of the log raises the time only that far too, or one more restart would bring the time back. The saved sample already covers the other records of a current store.
A promotion still raises the time to the last record. That is safe, because a replica with the highest position has every grant that survives.

**Cost.** An outdated store proves a little less time, so a lease can end later.

**Test.** Both cases of `OldDiskTailClockTest` fail without it, with a lease of 30 s that ends after 4 s.
