# A stopped HTTP waiter blocks a lock for its period

This bug is open, and `verification/known-issues/other/stopped_http_waiter_blocks_lock_for_its_period.py` shows it. It is the rest of [the stopped waiter](stopped_waiter_blocks_lock_for_its_period.md).

**Cause.** The grant is the one response to the open request. Its caller may have read it, so an early release could give two holders.
