# A lease ended before the time that was shown

Found by a model tester of [the expiry by proven time](lease_ends_late_although_replica_kept_time.md), which caused it. After a freeze of 15 s, `GET /v1/leases/ID` showed 34.5 s left, and the lock passed on after 19.6 s. Holders' deadlines were right.

**Cause.** Reads of leases and locks used the partition clock, which had missed the freeze, while the expiry used the proven time.

**Fix.** A read includes the proven time. Before a proof has arrived, the read counts as a statement of the time left, like a grant, so the proof then leaves that lease alone.

**Cost.** A lease that is read between the eviction and the proof ends late by the freeze, as all did before. I had expected only reads after the freeze to count, but the primary cannot tell when it was frozen.
A model tester showed that as `lock_read_delays_expiry_after_freeze`, which stays open: a late end is safer than one before the time shown.

**Why the replicas cannot fix it.** Take two runs in which the third replica is cut off from before the read until after the freeze. In one the read precedes the freeze, and in the other it follows.
All three replicas see the same messages at the same readings of their clocks, so they give the same answer and end the lease at the same time. An end at the period is right in the first run, and 15 s before the
shown time in the second. A holder may count its deadline from that answer, and no smaller answer is safe for a freeze of any length. Only a clock outside the partition, such as a manager's, could order the two,
and not for a read within one heartbeat of the freeze. I did not build that.

**Test.** `MissedTimeTest.endsLeaseAtTheTimeThatWasShown`, for both orders.

**Reversed.** The proof above assumes that a holder may count its deadline from a read, which no interface allows. A read no longer delays an expiry, and the time that it shows is an estimate
([rule 6](record-ages.md)). That test went, and `endsLeaseOnTimeAfterPollAndRead` replaces it.
