# An unknown consumer started at a time after a restore

Found by a model tester of the operator's tools. A consumer that was created after the backup passed a recent time as its start. In the restored cluster it was created anew at that time, and
never got the ten keys written since the restore.

**Cause.** The check listed the starts that it refuses, `latest` and `earliest`, so it permitted the start at a time.

**Fix.** It lists the two that skip nothing, a snapshot and a cursor. A further kind of start is now refused by default.

**Cost.** A new consumer that starts at a time needs `tenure consumer allow-new` after a restore, as the manual already said.

**Test.** `BackupCommandsTest.keepsChangeIdsThroughRestoresAndRefusesConsumerCreatedAfterBackup`.
