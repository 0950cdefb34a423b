# Two gaps in the limit on a secondary's memory

Open. Found by a model tester of [that limit](locks_through_several_primaries_exhaust_secondary.md). It stays, because the secondary exited before.

- `one_principal_exhausts_follower_share`: `WriteAdmission.exceedsFollowerShare` compares only the caller's bytes. A new connection holds none, so one principal fills the secondary until the share is below one write, and everybody is refused. It needs a share per principal.
- `evicted_replica_limits_callers_for_expired_locks`: the share is the minimum over all followers, also one that applies no records and so never frees a lock. Leaving out every learner would let a running one exhaust its heap.
