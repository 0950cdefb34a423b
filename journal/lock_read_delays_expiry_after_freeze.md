# A read of a lock delays its expiry after a freeze

This bug is open, and `verification/known-issues/reserves/lock_read_delays_expiry_after_freeze.py` shows it. A model tester of [the fix that caused it](lease_ends_before_shown_time_after_freeze.md) found it, and that file argues why the replicas cannot fix it.

**Cause.** A read states the time left, and the primary cannot tell whether it preceded the freeze. The fix stays, because a late end is safer than one before the time shown.
