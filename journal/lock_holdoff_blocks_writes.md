# An acquisition in the holdoff blocked its client's writes

Found by a model tester of the core. In the hour after a restore, one thread asked for a lock in a loop, and no put of another thread to that partition succeeded.

**Cause.** The refusal was a plain `UNAVAILABLE`, so the client retried it for the call timeout. The acquisition stayed first in the partition's write order all that time.

**Fix.** The refusal states the rest of the holdoff as its retry delay, and a call fails at once if that delay passes its deadline. [A full disk](refused_put_blocks_release_on_full_disk.md) uses the same rule.

**Cost.** An acquisition in the holdoff throws at once instead of after 30 s, so a loop around it needs its own pause. In the holdoff's last 30 s, writes still wait for it.

**Test.** `LongOutageTest.writesBehindAnAcquisitionThatTheHoldoffRefuses`.
