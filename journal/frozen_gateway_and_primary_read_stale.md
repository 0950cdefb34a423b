# A gateway that was frozen with a primary read a stale value

`frozen_gateway_and_primary_read_stale` was found by an earlier review, and reproduced by a model tester. A machine with a node and a gateway was frozen
for 1.3 s. A get then returned a version that the new primary had already overwritten.

**Cause.** The primary checks its read lease against the caller's estimate of its clock. If both clocks stop, both see exactly what they see without a freeze.

**Fix.** `read_lease` defaults to 0, so a message from every member confirms each batch of reads. No rule on clocks can do that. Exempting only gateways would have left direct clients.

One existing test failed with the new default for a real reason: a burst of large gets counted 30 refusals. An unconfirmed result that did not fit was counted when
it was only deferred. `CallerQueue` now counts a refusal where it is sent. Tests of the lease itself now set it to 100 ms.

**Cost.** A get takes one more round trip between nodes. Under `factory` at 105,000 operations/s its p99 rose from 2.7-4.0 ms to 6.6-7.6 ms, far more than the expected 0.2 to 0.6 ms.
CPU per operation did not change. `docs/performance.md` has the method.

**Test.** `JointFreezeTest.readsNoStaleValueAfterCallerWasFrozenWithPrimary`. The campaign freezes clients and servers together in its seeds with the default.
