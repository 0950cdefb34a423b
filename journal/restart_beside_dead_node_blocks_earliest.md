# A restart beside a dead node blocks a start from `earliest`

[The history floor](history-floor.md) fixed this bug. A model tester of [the fix for the unmounted source](unmounted_source_ends_history_copy.md) showed it in 2 of 2 runs.

**Cause.** A replica keeps the end of its search only in memory, so after a restart it waits for the dead node. That fix caused this; it was kept because the silent skip that it removed was worse.
