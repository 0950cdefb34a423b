# A start from `earliest` skips the history of a stopped, unmounted node

This bug is open, and `verification/known-issues/other/earliest_skips_history_of_stopped_unmounted_node.py` shows it. A model tester of [the fix for the unmounted source](unmounted_source_ends_history_copy.md) showed it in 2 of 2 runs.

**Cause.** `HistoryRepair.getGapState` trusts an answer from another store, which the planner does not. No fix was attempted.
