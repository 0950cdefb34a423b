# An acquisition in the holdoff blocked its client's writes

Found by a model tester of the core. In the hour after a restore, one thread asked for a lock in a loop, and no put of another thread to that partition succeeded.

**Cause.** The refusal was a plain `UNAVAILABLE`, so the client retried it for the call timeout. The acquisition stayed first in the partition's write order all that time.

**Fix.** The refusal states the rest of the holdoff as its retry delay, and a call fails at once if that delay passes its deadline. [A full disk](refused_put_blocks_release_on_full_disk.md) uses the same rule.

**Cost.** An acquisition in the holdoff throws at once instead of after 30 s, so a loop around it needs its own pause.

**Test.** `LongOutageTest.writesBehindAnAcquisitionThatTheHoldoffRefuses`.

**The last 30 s.** There the acquisition is now retried only while no write follows it in the client's order. Otherwise it fails at once, as in the rest of the holdoff.
Sending it again behind those writes was rejected: a transaction that acquires a lock would take effect out of order (R22). Refusing it always would fail a lone `lock acquire` that used to wait a few seconds. `SitePromotionTest` has both orders of the refusal and the write.
