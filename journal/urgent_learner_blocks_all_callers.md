# A learner that blocked partitions needed got every caller refused

Found by a model tester of [the limit on a learner's locks](learner_locks_exhaust_heap.md). A node with 47% of its heap in locks refused a caller that held nothing, in most of its partitions.

**Cause.** Such a learner may reach 9/16 of the heap, but the overdraft that the shares leave out ended at 3/8.

**Fix.** The overdraft ends at 9/16 too.

**Cost.** Callers can add a tenth of the pool to that, about 3% of the heap.

**Test.** `MemoryBudgetTest.servesASmallCallerBesideTheLargestUrgentLearner` fails without it. The tester's script passed once afterwards, but with 282,000 locks, where its failing runs had 315,000 or more.
