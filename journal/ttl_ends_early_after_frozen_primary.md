# A key expired early after a short freeze of its primary

`ttl_ends_early_after_frozen_primary` was found by an earlier review, and reproduced by a model tester. After a freeze of 40 ms, a key with a TTL of
2,000 ms was absent after 1,970 ms.

**Cause.** Under a read lease the put was evaluated with the lagging clock, and the next acknowledgement advanced partition time past that lag.

**Fix.** With [`read_lease` at 0](frozen_gateway_and_primary_read_stale.md), a write with a TTL first gets the members' times. That costs it one round trip.

**Test.** `JointFreezeTest.keepsKeyForItsTtlAfterShortFreezeOfPrimary`.
