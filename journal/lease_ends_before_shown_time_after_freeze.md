# A lease ended before the time that was shown

Found by a model tester of [the expiry by proven time](lease_ends_late_although_replica_kept_time.md), which caused it. After a freeze of 15 s, `GET /v1/leases/ID` showed 34.5 s left, and the lock passed on after 19.6 s. Holders' deadlines were right.

**Cause.** Reads of leases and locks used the partition clock, which had missed the freeze, while the expiry used the proven time.

**Fix.** A read includes the proven time. Before a proof has arrived, the read counts as a statement of the time left, like a grant, so the proof then leaves that lease alone.

**Cost.** A lease that is read between the eviction and the proof ends late by the freeze, as all did before. I had expected only reads after the freeze to count, but the primary cannot tell when it was frozen.
A model tester showed that as `lock_read_delays_expiry_after_freeze`, which stays open: a late end is safer than one before the time shown.

**Test.** `MissedTimeTest.endsLeaseAtTheTimeThatWasShown`, for both orders.
