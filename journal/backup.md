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

## Continuous backup

The log is the feed after the snapshot's cursor. The rejected options were not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| What makes a write durable | A checkpoint file that names each segment's length and SHA-256 | Checksummed frames alone, which cannot tell a torn tail from a truncated copy |
| How complete the log is | Once a second, the end of every partition is requested; the log is complete up to the time of a request that its cursor has reached | The last change's time, which an idle partition never advances. `measureLag`, which samples 64 partitions |
| Where a partition ends | Before its first change after the chosen time | Filtering by time, which applies a change without an earlier one after a clock step |
| A primary's wrong clock | Its time is clamped to within a second of what the backup saw | The backup's clock alone: an operator reads the time of a bad write from the feed |
| Growth | Chains, of which the old is followed until a later one has caught up | Pausing the log during a snapshot, which takes longer than the 5 s that it may be behind |

With one pending request for the end, the lag was twice the feed's delay: up to 7.8 s in `verification/restore` at a load average of 110 on 32 shared CPUs. With four it was 2.6 s
at a load average of 80, so the two runs do not isolate the gain. A chain at first ended only when its direct successor had caught up. A test damaged that successor, and the old chain was then followed and kept for ever.

The stall timeout was 120 s without any change. Under load that never passed, because the other partitions kept sending changes. Now only rows and finished partitions count, for `--timeout`.
Two restores on the overloaded machine ended at one call with an unknown outcome, so the loader now repeats those too.
At a load average of about 200, a run of `verification/restore` with `--scale 0.05` and 4,096 partitions never completed its first snapshot, because nodes did not answer for 10 s. It passed on six CPUs of its own.

Keys have values of 100 bytes. One run each, including the start of the JVM, with three new nodes on six busy CPUs, without TLS. The restored cluster's export equalled the imported file.

| Command | 1,000 keys, 64 partitions | A million keys, 4,096 partitions |
| --- | --- | --- |
| `import` | 1.4 s | 36 s |
| `export` | 1.2 and 1.3 s | 5.6 and 8.2 s |
| `backup` | 1.4 s | 5.5 s |
| `restore` | 1.7 s | 12.7 s |

On the overloaded machine, with a million keys, `backup --continuous` was ready after 13 s, `restore --verify-only` took 1.8 s, and `import` found a bad line near the end in 5.6 s.

## Recovering all partitions

A node forwards 64 requests at a time, and each listing waits 500 ms for reports, so the listing is one request per 1,024 partitions. For 4,096 wiped partitions the plan took 3.1 s, and the plan with the recovery 11.9 s.
A running node that has not reported makes the plan skip its partitions; otherwise a slow node with data would lose to an empty one. Under load the manager refused 11 of 70
recoveries. Those are repeated, but only from the record that the plan stated.
