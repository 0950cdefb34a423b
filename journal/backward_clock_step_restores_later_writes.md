# A step of a wall clock moved a restore, and a feed's start

## The backup

A restore to a time had all 100 keys that were written 3 s after it, while the backup's clock was 2 h behind. The model that fixed [the forward step](past_clock_step_truncates_restore_time.md) found it by reading.

**Cause.** The backup moved a primary's time into the interval in which its own clock saw the change. With two clocks that disagree, it could not tell which was wrong.

| Option | Verdict |
| --- | --- |
| Ignore backward steps too | It keeps a clock that had been ahead, and the backup then claims writes that it lacks |
| Take each primary's date as it is | One primary that is ahead for a moment would end its partition early in every restore of the next hours, which the correction prevents today |
| The managers' clocks | A backup runs without a manager, and a small cluster has only one |
| **The median of five primaries** | Chosen. No single clock can move it |

`ClusterClock` replaces `BackupClock` with its rules for steps. It gives the time up to which the log is complete, the bounds of a change's date, the end of a snapshot, the retention and the lag.
It needs no new message, and so works with servers of 0.2.0: a primary refuses a keyed write whose window has passed and states its time, which is how Python and Go learn it.
The cost is up to five refused calls a second, and five more for each batch with a change that is dated over a second after the last sample.

**Test.** `ClusterClockTest` and `ContinuousBackupTest.readsTheTimeOfTheClusterDespiteAWrongLocalClock`. The script of this name passes unchanged.

## A start at a time

The search is binary, and assumed that dates rise. A probe among records that were dated too early moved the start past later changes, without an error.

**Fix.** The search first reads the oldest retained record. A record then precedes the time only if that also follows from an earlier record's date and the partition time between them, less the drift and a second of skew.
After a clock that was ahead, the start can be early by its error: that history is the same as one with a backward step.

| Rejected | Why |
| --- | --- |
| A primary never dates a record before its predecessor | One forward step would misdate the partition until the true time has passed it |
| Date records by their age in partition time | It omits power failures, so every start before one would be early by its length |

**What remains.** Dates that were behind from the oldest retained record on look like the time before a power failure. A probe that lands within the drift allowance (0.2% of its distance from the reference) after the time can still be taken for earlier.

**Cost.** One more read for each partition. **Test.** `FeedTimeTest.skipsNoLaterChangeAcrossAStepOfTheWallClocks`.
