# A start at a time repeated changes of 0.1.0

`time_start_repeats_changes_before_upgrade` was found by a model tester of the operator's tools. After an upgrade with 30 s of downtime, a reader got 20 puts from
10 s before its start.

**Cause.** Records of 0.1.0 have no wall time. The search dated them by partition time, which omits the downtime, so each was dated late.

**Fix.** The late estimate can prove only that a record is earlier. If it does not prove that for the last undated change, the start fails with `CURSOR_EXPIRED`. The downtime is stored nowhere, so no exact answer exists.

**Test.** `PinnedFormatsTest.startsAtATimeOnlyAfterTheUndatedRecords`.
