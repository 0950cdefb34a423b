# Loss callbacks shortened the stall that a lease survives

Found by a model tester of [the fix for late callbacks](loss_callbacks_start_after_next_grant.md), which caused it. On Java 17, with 10,000 callbacks registered, 16 to 25 of 50 locks of 10 s were lost in a stall of 4.7 s.
A lease is promised to survive 60% of its period.

**Cause.** The loss timer ran earlier by the time to start all callbacks, up to a quarter of the period, and renewals kept their schedule. That fix had accepted this as a cost, but it broke a promise.

**Fix.** The next renewal is sent earlier by the same time, which is now at most an eighth of the period. Counting only the callbacks with near deadlines would have spared the tester's locks, but not those of a client whose locks all have one period.

**Cost.** Up to twice as many renewals, in a JVM with thousands of callbacks.

**Test.** `HoldTest.survivesAStallOfSixtyPercentAlthoughThreadsStartSlowly`.
