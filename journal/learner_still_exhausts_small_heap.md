# A node that caught up ran out of heap for its store batches

Found by a model tester of [the limit on a learner's locks](learner_locks_exhaust_heap.md). With a heap of 256 MiB, the node exited in three runs of four before it reached that limit.

**Cause.** In two heap dumps, locks took about 60 MB and batches for the state store 96 and 106 MB. A partition's changed locks are drained at 8,192 rows, and each became a store key and a value with one copy of its name each.
With names of 1,000 bytes that is 16 MB per batch. Six partitions that caught up together reached that count together, before the writer's backlog could slow them.

**Fix.** A batch keeps the row's effect, which shares the name with the lock table. The writer encodes it. Only the batch that is being written has copies.
The event loop still encodes each row to count its bytes, so the backlog and the batches' boundaries are the same as before.

**Cost.** A stored lease, lock or attachment is encoded twice. A row that ends before the drain is still never encoded.

**Result.** The node was restarted repeatedly from one copy of its directory. It exited in three restarts of three with 109,100 locks before the fix, and in none of four with 157,900 after it.

**Test.** `ChangedRowsTest.queuedBatchHoldsNoCopyOfLockName`. The script that showed the bug passed three runs of three, and was removed. It had also passed one run before the fix.
