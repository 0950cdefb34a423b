# A past step of the backup's clock cut later restores short

**Found by** a model tester of the operator's tools. The wall clock of the machine of `backup --continuous` was ahead for a few seconds. It showed in two ways.

- After a step of 2 h under writes, `restore --time` exited with 0 and had none of 100 keys that were written after the correction.
- After a step beyond `--snapshot-interval`, a chain ended in the future. A restore claimed times that it did not cover, and dropped a key with a day left.

**Cause.** The follower took the time up to which the log is complete from the wall clock. It dates no change much before that time, and a restore ends a partition at its first change after the selected time.
The same clock started the next snapshot, which stopped the old chain with its future end.

**Fix.** `BackupClock` follows the wall clock, but advances with the monotonic clock across a forward step of over a second. It accepts the step as far as the time of a received change confirms it,
as after a suspended machine, or after 10 minutes without any change. The follower, the snapshot interval and the retention use it.

**Rejected, by reasoning.** A purely monotonic clock stays behind for good after a suspension. A new chain at each step costs a snapshot, and leaves the chain with the future times in place.

**Cost.** After a true forward step on an idle cluster, the backup's end lags by the step for up to 10 minutes, which `age_ms` shows.

**What remains**, by reading. The wrong time is still recorded if the clock is ahead when the backup or a needed snapshot starts, for over 10 minutes on an idle cluster, or together with a primary's.
A clock that is behind dates changes too early, so a restore to a time can have later writes.

`BackupClock` has since been [replaced by the primaries' clocks](backward_clock_step_restores_later_writes.md).

**Test.** Both of the tester's scripts failed on real processes before the fix, and pass with it.
