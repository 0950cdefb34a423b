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

A promotion from reports moves the indexes of a restored cluster up by 2^24, which is 17 s of the clock. The backup at first recorded only
the generation's start and the indexes of keys. A cluster that was restored, restarted six times and backed up had issued token 32208887363209, and
its next restore issued 32208854118887. The backup now records each partition's base index. Restarts after the backup remain invisible to it, so the cluster itself must not outrun the clock.
Servers read no wall clock, but they can prove elapsed time: such a promotion now leaves a window of 2^18, which is 262 ms and less than a restart takes, and the primary raises the limit by at
most one index per microsecond that it has run. That also bounds the growth by eight times the records, which outran the clock above 111,000 records/s on one partition.

## Closing a cluster during its restore

Release 0.1.0 only asked operators to keep applications away. A half-restored cluster served them, the resumed restore overwrote their
writes, and a backup of it looked complete. The test had itself written to such a cluster to imitate an interruption.

| Option | Result |
| --- | --- |
| Nodes check the marker key | It lives in one partition, so every other would need a read for each call |
| A flag in each partition's state | Needs a record kind, and the partitions would open at different times |
| **A restore id in the map** | Chosen: one comparison for each call |

A plain flag is not enough. A part file has a key's snapshot value and then its later changes, so a second run that is still alive
could write the older value after the first run has finished. Each run therefore raises the id by compare-and-set, and nodes serve only
the admin connections that name the current one. `status` stays healthy and warns, because scripts wait for health before they restore.
