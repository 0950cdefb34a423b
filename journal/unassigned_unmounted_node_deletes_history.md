# A node that is unassigned on its empty mount point deletes the last history

[The history floor](history-floor.md) fixed this bug. A model tester of [the fix for the unmounted source](unmounted_source_ends_history_copy.md) showed it in 2 of 2 runs.

**Cause.** It answers from the empty directory, so no target reports missing history, and `RepairPlanner` unassigns it without asking whether it has changed its store.
