# `consumer skip` could not skip a `history_gap`

Found by a model that read the code. A consumer whose program failed on the gap could only be reset.

**Cause.** `skip` read the stored cursor without `snapshotIfExpired`, so it failed with `CURSOR_EXPIRED`. The ids would not have matched either: a gap has the index at which its reader's snapshot starts.

**Fix.** For a gap's id, `skip` reads with that option and passes the next change if it is a gap. The id's index must be above the stored cursor's, so a repeated call cannot skip a later gap.

**Cost.** None.

**Test.** `ConsumerCommandTest.skipsHistoryGapOnce`.
