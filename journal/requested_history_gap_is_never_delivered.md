# A reader that named `history_gap` got no gap

Found by a model tester of [the gap](snapshot_if_expired_misses_removals.md). A reader with the kinds `put` and `history_gap` was accepted, and passed expired history without a sign.

**Cause.** A cursor's filter cannot store that kind, so it was dropped from the list. What remained was a reader of only puts, which gets no gap.

**Fix.** `e9371113` refuses `history_gap` beside only `put` and `lock_grant`, and the message says to add `delete`.

**Cost.** Such a reader must also take a kind that it does not need.

**Test.** `FeedRulesTest.reportsGapUntilACursorHasPassedIt`.
