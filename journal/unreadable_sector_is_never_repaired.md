# An unreadable sector ended the node again and again

Found by a model tester of the storage engine. One sector of an archive file or of the value log failed with `EIO`. Each read ended the process without naming the file, and nothing was repaired.

**Cause.** Only a bad checksum or a short file counted as damage. Disks and checksumming file systems report damage as a failed read.

**First attempt.** Any read that failed twice counted as damage. That [destroyed intact data](read_errors_destroy_intact_data.md) when a device failed for some seconds.

**Fix.** Such a read throws `UnreadableDataException`, with the file and offset. An archive block is replaced by a peer's records; if none arrive within 10 s, the process ends. The value log's
garbage collector leaves an unreadable row where it is. Two further repairs were undone: [of a row](read_outage_leaves_replicas_damaged.md), and [of a block that fails twice](second_read_error_drops_last_history.md).

Any other unreadable sector still ended the process at each read, until [a later fix](unreadable_journal_sector_prevents_start.md).

**Tests.** `DamageDetectionTest.replacesUnreadableBlockFromPeer`, `ValueLogStoreTest.collectorKeepsRowsThatItCannotRead` and `FileSystemDirectoryTest.distinguishesFailedReadFromDamage`.
