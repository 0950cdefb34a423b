# A start at a time skipped changes before a handover

`time_start_skips_changes_before_handover` was found by a model tester that followed up leads. With one fast oscillator, 4 of 16 starts just before a handover
began after it, once 140 s had passed.

**Cause.** An epoch-start or scrub record has no wall time, so the search dated it as now less its age in partition time. Partition time follows the fastest replica, so that
estimate drifts backward, and the search moved past changes that it had not read.

**Fix.** Only a record of effects moves a bound. A probe without one reads on until it finds one. The estimate remains for undated records of earlier releases, and for
whether a time lies after the start of a generation; it is now discounted for the permitted drift, so it errs towards refusing.

**Test.** `FeedTimeTest.startsJustBeforeFailoverLongAfterItOnDriftingClocks`.
