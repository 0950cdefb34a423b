# `snapshotIfExpired` missed removals silently

Found by a model tester of the feed. A copy kept a key whose deletion was in the expired history. Only a log line told the reader.

**Cause.** No node has a trace of such a removal, and none knows which keys a reader has. So the deletion itself cannot be delivered, but nothing reported its loss either.

**Fix.** The reader gets a change of kind `history_gap` for the partition. The cursor moves from the expired position to the snapshot's start only with that change, so a crash repeats it.
It follows the confirmation of that start, so a reader that then looks up its keys misses no removal. As a change, it also reaches consumers, `--exec` and HTTP.

| Option | Verdict |
| --- | --- |
| Fail with `CURSOR_EXPIRED` if the filter passes removals | Ends every reader with the default kinds, although most keep no copy |
| A full snapshot after a marker | Repeats what the cursor covers, which the option exists to avoid |
| A callback, or a field of the batch | Does not reach consumers and other languages, and a program that ignores it gets no sign |

**Cost.** A reader with this option gets a kind that it has not selected, with an empty key. One that takes only puts and grants does not. Cursors and stored consumers are unchanged.

**Test.** `FeedRulesTest.reportsGapUntilACursorHasPassedIt`. The script that required the deletion itself printed the gap between its two puts, and was removed.

A model tester then found that a reader of `put` and `history_gap` was accepted and got no gap. Cursors cannot store that kind, so such a list is now refused. The same test covers it.

## Review

A model reviewed the argument. It holds: the state has no row for a removed key, so delivering the removal needs a tombstone of every key for ever, or the reader's keys in its cursor. A tombstone with a lifetime is only a longer retention.
The reader opts into this, so it is a limit in `docs/limits.md`, and no known issue.

The manual's repair was wrong, though. It said to look up each key of the copy at a gap, and to drop those that the store lacks. That leaves a wrong copy, without a sign, if a recovery has lost a change that the copy had applied:

| Case | What the copy kept |
| --- | --- |
| The copy skips known ids or lower indexes, as the manual advises for named consumers | The lost value, because it skipped the older row that was to undo it |
| The lost change was applied after the last saved cursor | The same, because the snapshot omits rows that the cursor covers |
| A promotion from reports lost the cursor's record (R7), and the history has expired since | The same, because a node that lacks the history compares no record |

The repair is now to replace the partition's rows by those of a new snapshot, which depends on nothing that the copy has. The reader then continues. It gets every removal since the gap and every row written since its cursor, so the copy converges.

`FeedRecoveryTest.repairsCopyThatAppliedLostChangesAfterItsSavedCursor` runs that repair.
