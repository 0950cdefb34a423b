# A node that caught up ran out of heap for locks

Known from reading, and then shown on real processes: seven nodes with heaps of 256 MiB, one of them down while callers took 85,100 locks with long names in its six partitions. It exited with `OutOfMemoryError` seconds after its restart.

**Cause.** Only the share in a follower's pong protected it. That limits new locks, but not those that were taken while the node was down, or before it was assigned.

**Fix.** Memory joins the mechanisms that protect a learner's disk.

- `ReserveGuard` suspends a learner while the retained memory is above 3/8 of the heap, and has its outdated copy discarded, so that its locks do not stay beyond their expiry. It resumes from a snapshot.
- A snapshot that reaches the limit is dropped at once, and tried again after 10 to 20 s. Waiting with the staged rows, as for disk space, would suspend the node's other learners.
- A learner that its partition is blocked on may go to 9/16 of the heap. Its locks cannot expire until it has joined.
- What learners and a restart bring above 80% of the pool is an overdraft, which the shares leave out. Otherwise a node that has joined with more than 90% would get every caller of its partitions refused.

**Rejected.** Stopping at the pool's own limit. A replica that is read from the store shares fewer strings than one built from the log, so a plain restart could have cost a node its replicas, as could a lower `caller_memory_bytes`.

**Cost.** A partition whose locks do not fit stays at two replicas until they expire, or until the managers replace the stalled node. Each retry downloads a part of the snapshot again.

**Tests.** `SecondaryMemoryTest.stopsCatchingUpBeforeTheHeapIsExhausted` and `servesCallersAfterCatchingUpBeyondTheCapacity`. On real processes, with 124,600 locks, the node joined four partitions, and the other two when their locks had expired. A small
caller got a lock in each partition at every probe.

## After this fix

A model tester of this fix found [a refusal of innocent callers](urgent_learner_blocks_all_callers.md), and that [the node still exited](learner_still_exhausts_small_heap.md) with a heap of 256 MiB.
