# A free lock was refused under a shared lease

Found by a model tester who followed up leads from reading. `acquireLock(name, lease)` threw `LockHeldException` at once if it directly followed an asynchronous transaction
that released the lock (99 of 100 rounds), or a cancelled acquisition of it (31 of 100).

**Cause.** The client refused every name that its lease had reserved, although a call that would free the name was already ahead in the write order.
There was a second cause. If the future was cancelled after the grant had arrived, a callback thread released the lock later, after the caller's next call.

**Fix.** The name is decided in call order, by the mechanism of [the reordered acquisition](shared_lease_acquisition_reordered.md). Freeing the name when the release is sent would be wrong:
a refused transaction resumes the hold. A cancelled future now disposes of its grant within `cancel`.

**Cost.** Such an acquisition waits for the earlier call's answer, which is one round trip.

**Tests.** `HoldTest.decidesAnAcquisitionAfterAnEarlierReleasingTransaction`, and `acquiresUnderASharedLeaseWheneverAnEarlierAcquisitionIsCancelled`, which cancels after each event of the simulation.
