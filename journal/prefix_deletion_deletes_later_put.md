# A delete by prefix left the write order

Found by a model tester of locks and the Java client. One thread called `deletePrefixAsync("{plan}/")` and then `putAsync("{plan}/step-1")`, and 400 of 400
acknowledged puts were deleted. In the other order the key survived. A model's design review found by reading that a role which may write only part
of the prefix got `NOT_AUTHORIZED`, which means "no effect", after keys had been deleted.

**Cause.** The deletion began with a scan, which is an unordered read, and started its deletes from the scan's callback, behind every write called in between.
Its result counted only whole pages, and took the code of the first failure.

**Fix.** `OrderedPrefixDeletion` enters `BatchQueue` at the call, like an asynchronous batch. A later write detaches its partition, which then gets a scan of its own, so the
write waits for no other partition. A blocking deletion leaves the queue when it starts, because writes of other threads are concurrent with it.
Every delete's result is counted, and a failure is a refusal only if nothing was or may have been deleted.

Waiting until the earlier writes are complete was the first idea, and is not enough: one that timed out can still land after the scan. So a partition with
an undecided write first gets an ordered write without effects, the revocation of a lease that cannot exist. It needs no key in that partition, and R22 makes its answer final for all earlier writes.
Holding back only writes under the prefix would have let other writes of the partition overtake them.

A gateway cannot order its callers' writes. `ConditionalPrefixDeletion` therefore deletes only versions that it read before it saw the caller still waiting.

**Cost.** One more round trip in partitions with writes in flight. A write after `deletePrefixAsync` waits, within its timeout, for that partition's keys to be deleted.

**Test.** `PrefixDeletionTest`. Six of its cases fail on the earlier code.
