# Snapshots and backups failed on slow links

Model testers of the backup found four cases.

| Name | Effect | After the fix |
| --- | --- | --- |
| `backup_of_large_values_fails_on_slow_link` | Exit code 3 with values of 1 MB at 1.1 MB/s | 64 MB in 61 s |
| `backup_of_tagged_keys_fails_on_slow_link` | Exit code 3 with mostly empty partitions at 1.25 MB/s | 78 MB in 71 s |
| `backup_fails_behind_log_of_busy_partition` | Exit code 3 while a partition's log arrived at 2.5 MB/s | 166 MB in 73 s |
| `snapshot_reader_never_starts_on_slow_link` | No row in 60 s at 1.5 Mbit/s | 5,287 rows |

**Cause.** Three timeouts counted complete results, and not bytes. A scan timed out while its page was arriving, and was repeated behind it. A feed stream counted as silent during a large frame.
And the backup counted only rows as progress, not the log that a page waits for. [A window of rows](backup_never_completes_on_slow_link.md) cannot bound the bytes.

**Fix.** Arriving bytes restart all three. The reader itself reports progress: a page, part of a large response, or records that a page or the target waits for. Later changes still do not count, so an unavailable partition ends a backup.

**Cost.** A backup whose link is slower than the writes runs until its cursor expires, instead of failing after `--timeout`.

**Test.** `SlowLinkSnapshotTest`.

## A regression, and a further case

A model tester found `backup_never_ends_without_feed_stream`. Without a stream, a page was discarded and fetched again, and each copy counted as progress. A page now counts when it is delivered,
and its bytes only on the first fetch. The test is `countsNoRepeatedPageAsProgress`.

The same tester found that a named consumer's own calls still timed out behind its pages, which [is fixed too](consumer_loses_partitions_in_snapshot_on_slow_link.md).
