# A TTL ended late after a second freeze and a failover

**Found** by a model tester of [the proofs for TTLs](ttl_ends_late_although_replica_kept_time.md). An evicted replica had seen a freeze of 2 s and rejoined. After a second freeze of 15 s and a failover, a key from between the two lasted 15 s too long.

**Cause.** Partition time never regains the first freeze, so the follower kept its only sample, which covers no later key.

**Fix.** `AppendSample` keeps up to four samples: the latest append, and one from before each freeze. Its acknowledgements carry their proofs in round-robin order, so no format changes.
No new kind of proof arises, because a restarted follower could already take any append as its sample.

Keeping only the sample from before the last freeze would have lost the earlier freeze for older keys.

**Cost.** A follower allocates one small object per append. A primary runs a `KeySweeper` for each proof.

**What remains.** After more than three freezes, the samples from before the first one and the last two remain. Under a later primary, a key that was written in between ends late by the other freezes that it lived through.

**Tests.** `MissedTimeTest.endsKeysOnTimeUnderNextPrimaryAfterSecondFreeze`, and `endsKeysOnTimeUnderNextPrimaryOfIdlePartition` with up to six freezes.
