# Two tasks held one ShedLock lock after a recovery

Known from the documentation, and reproduced by a model tester of the known bugs. A forced recovery or a restore lost the key of a running task's lock, and a second task took it seconds later.
A Tenure lock in the same partition was refused for an hour.

**Cause.** The provider created its key with `ifAbsent`, which the holdoff on grants does not cover.

**Fix.** The creating transaction has a second condition, "holdoff elapsed", with the key's TTL. It fails during the partition's holdoff, and for a period above an hour until that period has passed since the recovery.
`--holders-stopped` lifts it, as for locks. `lock` throws a `LockException` that states the time left.

| Option | Verdict |
| --- | --- |
| Acquire a short Tenure lock in the same transaction | Covers only an hour, needs the `lock` permission, and adds two changes to the feed per task |
| Apply the holdoff to every `ifAbsent` put with a TTL | Would stop unrelated writes for an hour |
| Refuse periods above an hour | Breaks working programs |

**Condition.** The lost history cannot say how long its lock was. A holder whose period, or last extension, exceeds both an hour and the next task's `lockAtMostFor` can still overlap it.

**Cost.** No ShedLock task starts for an hour after a recovery without `--holders-stopped`. The condition is new on the wire, so nodes must be upgraded before the provider.

**Test.** `ShedLockTest.refusesALockThatAForcedRecoveryMayHaveLostForItsWholePeriod`, with a period of 62 minutes.

## Why the condition remains

Take two runs with the same backup, or the same surviving replica. In one, no task holds the lock. In the other, a task took it after that state for a period P, and cannot reach the cluster. ShedLock has no way to stop a task, so it relies on the lock until P ends.
The new cluster sees the same in both runs, and so grants the lock after the same wait W. Any P above W overlaps. So only a bound on P, or an endless W, excludes it.

| Option | Verdict |
| --- | --- |
| Keep the longest period in the managers or the backup | The long period can be the first one, and follow the backup |
| The provider recreates its lost key within the hour | It needs a path to the cluster, and a restored cluster refuses the old client. It shortens the odds and adds a timer to each lock |
| Wait until an operator confirms | No task would run again without a further command, also in the usual case of one period per name, which is safe today. An operator who can confirm has `--holders-stopped` |
| Refuse periods above an hour | Breaks every nightly job, for a case that needs two periods under one name |

The limit is in `docs/limits.md`.
