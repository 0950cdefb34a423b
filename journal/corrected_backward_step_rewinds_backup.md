# A corrected backward step left a backup's end in the past

Found by a model tester of [the backup's clock](past_clock_step_truncates_restore_time.md), which had caused it. The clock was 2 h behind for 3 s on an idle cluster, and `restore --time` then refused every time for 10 minutes.

**Cause.** The correction counted as a forward step that no primary had confirmed.

**Fix.** A step up to the clock's highest earlier offset needs no confirmation.

**Test.** `BackupClockTest.acceptsCorrectionOfBackwardStepAtOnce` fails without the fix.
