# Temporary read errors destroyed intact data

Found by a model tester of the [repair of unreadable sectors](unreadable_sector_is_never_repaired.md), which had introduced it. Reads failed with `EIO` for about 10 s on all three nodes, as on shared storage, and no stored byte changed.
The three cases are `read_errors_make_collector_zero_values`, `read_errors_drop_feed_history` and `volume_outage_discards_intact_stores`.

| Reads of | Result |
| --- | --- |
| The value log | Each garbage collector relocated the rows as zeros. Half of the untouched keys were lost |
| The archive | Each node took a file's index for damaged, and dropped its history up to it |
| The journal's volume, at a restart | Each node erased its store id and moved its stores aside |

**Cause.** The repair took two failed reads for proof of damage, and assumed that no repair of damage deletes a last copy. These three do. That is right after a wrong checksum, when the bytes are known to be gone.

**Fix.** A failed read has its own exception, which is no `DataDamagedException`, so by default it ends the process and changes nothing. Only the replacement of an archive block handles it.
The collector skips the file for a minute, the rewrite of an archive file fails unless all that it keeps is readable, and a forced recovery deletes no such row.

More retries, or a test write, were rejected: an outage can outlast any retry, and may affect only reads.

**Cost.** A bad sector elsewhere needs the operator again.

**Tests.** `ValueLogStoreTest.collectorKeepsRowsThatItCannotRead`, and `keepsUnreadableHistoryThatNoPeerReplaces` and `takesNoFailedReadAtStartForDamage` of `DamageDetectionTest`.
