# An old disk copy ended a new lock early

**Found** by a model tester of the core. C was evicted and its directory copied. The other servers were frozen for 30 s, C rejoined, and a lock of 30 s was granted. All nodes were killed, and C restarted from the copy.
A second caller got the lock up to 20.7 s before the first one's deadline.

**Cause.** A listed node's time counts, because no reply was sent without its acknowledgement. That holds for the store that the member wrote. The copy had the clock sample from before C lowered its time to join.
The check of the commit index missed it, because a restarted primary does not know its last commits. A volume that returns after the node has joined without it had the same effect.

**Fix.** The reply to a registration tells the node whether its store is an old copy or another store has run since, and which listed incarnations it holds. Such a store falls back to the time of its last applied record,
except in the partitions whose listed member it holds. That is synced with the new incarnation, so another restart does not bring the time back. A short start without the volume therefore loses no member's time.

I rejected replacing the time of every restarted follower that lacks a record. After a power loss, the only replica that kept power often lacks an uncommitted one, so leases would be late by the outage.
It also misses a copy that is itself promoted.

**Cost.** An outdated store no longer proves the time since its last record. Managers of an earlier version send neither field, so the fix needs upgraded managers and nodes.

The simulator had relied on that time. In seed 15,124,179 an old copy was promoted, the only intact member had lost power, and a lease was 1 s late. `LeasesExpireOnTime` and the recorded outages now treat
a promoted old copy like a promoted replica that lost power. The invariant still excuses nothing if an intact member that kept power resumes with it.

**Tests.** `OldDiskClockTest`, with a broken variant. Three of its four cases fail without the fix. With a power outage instead of the freeze, the committed epoch-start record already replaces the copy's time.

## A copy that the counter did not detect

**Shown** by the model that fixed it. C kept running as a learner through the freeze, and was copied just before it lowered its time and joined. No later heartbeat of C reached the managers, so the copy counted as intact.
In the simulator a lease of 30 s ended after 0.5 s. On real processes, with C cut off from the manager, a second caller got the lock 19.8 s early.

**Fix.** A learner's acknowledgement carries its synced counter, and the highest time that a copy with that counter would restore. The primary proposes the join only if that time is not ahead, and puts the counter into the
proposal. The leader commits it in the same entry. So every copy with a higher time is an old copy from the moment that C is listed, also if C cannot reach the managers. No rule of the managers' log changes.

I rejected a wait for the learner's own heartbeat: it would delay the join that unblocks a partition, and prevent it while the learner is cut off from the managers.

**Cost.** A learner whose time was ahead joins one sync later. The learner, the primary and the manager leader must all be upgraded.

**Tests.** `keepsLeaseWhenCopyFromJustBeforeJoinReturns` and `admitsNoIdleLearnerUntilItsLoweredTimeIsSynced`, each with a broken variant. The new check also stops the two older variants that acknowledge before the lower time is synced, so they now disable both.

## The tolerated lead

The primary tolerates a stored lead of 10 ms, because the drift during a slow sync could otherwise prevent every join.

**Found** by reading that rule again. The primary compared the stored time with its own time when the acknowledgement had arrived, so a delayed acknowledgement hid up to 250 ms more.
In the simulator, a learner whose disk was 100 ms ahead joined over a link with a delay of 150 ms.

**Fix.** The stored time is compared with the learner's own time in the same acknowledgement, which a join requires to be no later than the primary's.

**Cost.** A learner that a delayed append has set back by over 10 ms joins one sync later.

**Test.** `admitsNoLearnerWhoseDelayedAcknowledgementHidesItsStoredLead` fails without the fix. No script shows it on real processes.

The 10 ms themselves give a lease no second holder. A holder counts 88% of the time left, which takes 97.8% on the slowest allowed clock, and the lease lasts at least 99.9%.
That leaves 21 ms of the shortest period, counted from the grant or renewal. They fall short only for an HTTP caller whose clock is slewed by nearly 10%, and which joins a lease
with under 0.5 s left: the Java client keeps another 25 ms.
