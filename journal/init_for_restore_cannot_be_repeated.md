# An interrupted `init --for-restore` could not be repeated

`init_for_restore_cannot_be_repeated` was found by a model tester of the operator's tools.
The first run exited with 3 and "safe to repeat". The second exited with 2 and "other parameters".

**Cause.** The base index comes from the clock, so each run has another bootstrap command, and the managers' stored definition had to be equal.

**Fix.** `GroupBootstrap` adopts a stored command that its caller accepts. `init` and `dev` accept one that differs only in its base index, if that is above the backup's indexes.

Replacing the stored definition was rejected: a concurrent run may already be activating it.

**Limit.** The cluster's indexes start at the time of the first run, as if that had succeeded. So the old cluster must have been stopped by then.

**Test.** `GroupClientTest.completesAnInterruptedBootstrapWithItsEquivalentFirstCommand` and `RestorePointTest.acceptsOnlyTheBaseIndexOfAnEarlierInitAsDifferent`.
