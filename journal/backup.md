# Backup through the feed, and tokens after a restore

## Logical, not physical

A copy of each node's RocksDB and journal would restore only into the same partitions and placement. A backup is instead a feed
reader that starts from a snapshot: it already survives failover and ends at one index per partition. It needed only the TTL added
to a change. Restore is ordinary puts, so it is as slow as a preload, and works for any cluster size.

## Choosing the first index

The first design counted generations, with a restore starting at the backup's generation plus one. That repeats tokens in an
ordinary case: restore Tuesday's backup, serve for an hour, then decide on Monday's. Both clusters start at the same index, and
neither can know of the other. Recording the restore in the backup's directory does not help across two backups.

So a configuration carries a base index, not a count, and a restore takes it from the wall clock, the only order that unrelated
clusters share. A cluster that was never restored has indexes tens of generations below that, whatever the clock's error.
Microseconds keep tokens below 2^53, exact in JSON, for 285 years. [The audit](audit.md#token-order-after-a-restore) added the rule for forced recoveries.
