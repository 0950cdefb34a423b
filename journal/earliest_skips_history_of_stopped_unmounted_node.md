# A start from `earliest` skips the history of a stopped, unmounted node

[The history floor](history-floor.md) fixed this bug. A model tester of [the fix for the unmounted source](unmounted_source_ends_history_copy.md) showed it in 2 of 2 runs.

**Cause.** `HistoryRepair.getGapState` trusts an answer from another store, which the planner does not.
