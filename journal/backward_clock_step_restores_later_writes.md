# A backward step of the backup's clock lets a restore have later writes

This bug is open, and `verification/known-issues/other/backward_clock_step_restores_later_writes.py` shows it. The model that fixed [the forward step](past_clock_step_truncates_restore_time.md) found it by reading.
A restore to a time had all 100 keys that were written 3 s after it, while the backup's clock was 2 h behind.

**Cause.** The backup moves a primary's time into the interval in which its own clock saw the change, because that primary's clock may be wrong.

**Not attempted.** Ignoring a backward step would keep a clock that had been ahead, and the backup would then claim writes that it lacks.
