# `consumer skip` could not pass a restored key

Found by a model tester of the feed. After a restore from 8 partitions into 4, skipping a row failed with `partition is 4; the limit is 0 to 3`, and the consumer stayed blocked.

**Cause.** The command took the partition from the change's id. A restored key keeps its id, which names its partition in the earlier cluster.

**Fix.** The id of a put or a grant contains its key, so the partition is computed from that. Other changes are never restored.

**Cost.** None.

**Test.** `BackupCommandsTest.keepsChangeIdsThroughRestoresAndRefusesConsumerCreatedAfterBackup` skips every row after a restore from 4 partitions into 7.
