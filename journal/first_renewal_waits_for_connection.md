# A first renewal waited for its connection

Found by tracing the renewals of `factory` on a saturated cluster: 14 nodes, 4,096 partitions and the generator on 8 busy cores.

**How it showed.** The first leases that were lost had never been renewed. Their renewals had waited 2.6 to 3.9 s before they were sent.

**Cause.** A renewal behind 64 KiB takes a second connection, which it opened itself: a handshake, and after a slow handshake a clock probe. The client's loops got 12% of a core, so each round trip took a second,
and the slow grant had already used half of the period.

**Fix.** An acquisition, claim or lease grant behind 64 KiB opens that connection. On it, a call follows the handshake at once. If the clock sample is too old, the node refuses the attempt, which takes as long as the probe did.

**Rejected.** Sending the renewal on the first connection meanwhile gains nothing, because only the last attempt's reply completes a write.

**Wrong guesses.** Safepoints that wait for a thread of low priority took at most 95 ms. The connections were not being reopened either.

**What remains.** At that starvation a renewal on an open connection took up to 5 s, and those leases are still lost. No change to the protocol gives a process CPU time.

**Cost.** A client with a backlog opens the second connection also for a lock that it never renews.

**Tests.** `FlowControlTest.opensTheSecondConnectionWithAnAcquisitionBehindBulkData` and `renewsRightAfterASlowHandshakeOfTheSecondConnection` fail without it.
