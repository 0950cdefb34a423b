# An old disk copy ended a new lock early

**Found** by a model tester of the core. C was evicted and its directory copied. The other servers were frozen for 30 s, C rejoined, and a lock of 30 s was granted. All nodes were killed, and C restarted from the copy.
A second caller got the lock up to 20.7 s before the first one's deadline.

**Cause.** A listed node's time counts, because no reply was sent without its acknowledgement. That holds for the store that the member wrote. The copy had the clock sample from before C lowered its time to join.
The check of the commit index missed it, because a restarted primary does not know its last commits. A volume that returns after the node has joined without it had the same effect.

**Fix.** The reply to a registration tells the node whether its store is an old copy or another store has run since, and which listed incarnations it holds. Such a store falls back to the time of its last record,
except in the partitions whose listed member it holds. That is synced with the new incarnation, so another restart does not bring the time back. A short start without the volume therefore loses no member's time.

I rejected replacing the time of every restarted follower that lacks a record. After a power loss, the only replica that kept power often lacks an uncommitted one, so leases would be late by the outage.
It also misses a copy that is itself promoted.

**Cost.** An outdated store no longer proves the time since its last record. Managers of an earlier version send neither field, so the fix needs upgraded managers and nodes.

The simulator had relied on that time. In seed 15,124,179 an old copy was promoted, the only intact member had lost power, and a lease was 1 s late. `LeasesExpireOnTime` and the recorded outages now treat
a promoted old copy like a promoted replica that lost power. The invariant still excuses nothing if an intact member that kept power resumes with it.

**What remains.** A copy that is so recent that R19 cannot detect it keeps its time. The node must have lowered its time and joined within that interval of at most 2 s. I did not try to show that.

**Tests.** `OldDiskClockTest`, with a broken variant. Three of its four cases fail without the fix. With a power outage instead of the freeze, the committed epoch-start record already replaces the copy's time.
