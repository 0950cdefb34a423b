# A TTL ended late after a freeze and a failover on an idle partition

**Found** by a model tester of [the proofs for TTLs](ttl_ends_late_although_replica_kept_time.md). One replica was evicted, the other two were frozen for 15 s, and the primary was killed. With no further write, a key lasted 15 s too long.

**Cause.** The new primary needed the evicted replica to start its epoch, so all of that one's acknowledgements arrived before it served. It dropped their proofs, and an idle partition gets no further acknowledgement.

**Fix.** A serving primary requests acknowledgements from each follower that has a proof, until it has four. A stored proof would have needed a rule for the time since its arrival, and a new one needs none.

**Cost.** Four empty appends per follower with a proof, each time that a primary starts to serve. A read before their answers can still return the key.

**Test.** `MissedTimeTest.endsKeysOnTimeUnderNextPrimaryOfIdlePartition`. A first version passed without the fix, because the expiry of a younger key caused an acknowledgement.
