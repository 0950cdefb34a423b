# `restore --time` omitted writes after an upgrade

`restore_time_misses_writes_after_upgrade` was found by a model tester of the operator's tools. With one node down since the upgrade, a restore to a covered time
lacked 50 of 50 keys, and exited with 0.

**Cause.** Primaries dated their records only from feature level 2, which waits for every server, also a dead one. The backup dated such a change by its receipt, and
still claimed the whole interval.

**Fix.** Primaries always date their records. The gate protected nothing: a process of 0.1.0 is refused by the handshake, and cannot open the new stores. That also covers a manager
that is down. Records that were written undated before can still reach a backup that lags, so a checkpoint notes the last one, and `--time` refuses earlier times.
Estimating their time from partition time was rejected, because it omits power failures, so the estimate is late and writes would still be cut off.

A chain that already holds changes dated by receipt does not show it. The changelog says to start a new one.

**Test.** `PrimaryTest.datesRecordsAtFeatureLevelZero` and `RestorePointTest.refusesTimesBeforeTheReceiptOfAnUndatedChange`.
