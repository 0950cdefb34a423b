# A restart beside a dead node blocks a start from `earliest`

This bug is open, and `verification/known-issues/other/restart_beside_dead_node_blocks_earliest.py` shows it. A model tester of [the fix for the unmounted source](unmounted_source_ends_history_copy.md) showed it in 2 of 2 runs.

**Cause.** A replica keeps the end of its search only in memory, so after a restart it waits for the dead node. That fix caused this, and stays, because the silent skip that it removed was worse.
