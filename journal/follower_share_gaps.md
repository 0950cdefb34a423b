# Two gaps in the limit on a secondary's memory

Found by a model tester of [that limit](locks_through_several_primaries_exhaust_secondary.md).

## `one_principal_exhausts_follower_share`

One principal took locks in two partitions, each from a new connection. Another principal was then refused in all 12 partitions.

**Cause.** `WriteAdmission` compared only the caller's bytes with the share. A new connection holds none, so the principal went on until the share was below one write.

**Fix.** What the principal's other callers hold is taken off the caller's share, up to a quarter of the initial share. A large principal therefore stops when the secondary is at 86%, and the rest is for principals that hold less than the share.

**Rejected.** Comparing the principal's whole memory with the share would let one caller stop all others of its principal, which without authentication is everybody.

Deriving that quarter from the primary's own capacity needed no new field in the pong, but refused the whole principal as soon as a secondary with a far smaller heap stated any share.

**Cost.** An optional field in the pong.

**Limit.** Each further primary still gives that principal a ninth of what is left.

**Test.** `SecondaryMemoryTest.leavesOtherPrincipalsAShareWhenOneKeepsOpeningConnections` and `servesSmallCallersOfALargePrincipalBesideASmallSecondary`.

## `evicted_replica_limits_callers_for_expired_locks`

A secondary's syncs hung while its memory was nearly full. After all locks had expired, a caller was refused at 180 locks.

**Cause.** The share was the minimum over all followers, also one that applies no records and so never frees a lock.

**Fix.** Only required members count. A learner now [protects its own heap](learner_locks_exhaust_heap.md).

**Test.** `SecondaryMemoryTest.ignoresTheShareOfAnEvictedReplica`.
