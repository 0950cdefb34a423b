# One damaged checkpoint stopped backups and restores

`truncated_checkpoint_stops_backup` was found by a model tester of the operator's tools.
With a truncated `checkpoint.json`, a continuous backup exited with 2 at every start. A damaged old chain also blocked the restore of a newer one.

**Cause.** Listing the chains threw for the first manifest or checkpoint that could not be read.

**Fix.** A backup warns, skips such a chain, and takes a snapshot if no later chain is intact. `restore` skips it if a later chain has caught up, or with `--time` or `--list`, as does `init --for-restore`.
Otherwise it may hold the latest changes, and the restore still fails.

**Cost.** `--retention` does not delete a damaged chain, whose end is unknown. The warning names it.

**Test.** `ContinuousBackupTest.replacesChainWithTruncatedCheckpoint` and `RestorePointTest.skipsDamagedChainUnlessItMayHaveTheLatestChanges`.
