# A lock ends late after a freeze and a failover

This bug is open, and `verification/known-issues/reserves/lock_ends_late_after_freeze_and_failover.py` shows it. It is the rest of [the late lease](lease_ends_late_although_replica_kept_time.md).

**Cause.** An evicted replica's proof applies only to a lease whose time left was not stated since. Only the old primary's memory has those replies.

**Not attempted.** A log record for each such reply would let the next primary use the proof. It would turn reads of locks into writes, and change the stored format.
