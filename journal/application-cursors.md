# Application cursors and consumers over HTTP

Exactly once with several instances took a team its own membership and fencing, and saving each batch's whole cursor wrote ten times the data.

## Application cursors

They reuse a named consumer's shards, whose lock tokens are the fencing tokens. The rejected options were not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where callbacks run | At the start of `poll`, on the caller's thread | Inside the rebalance, where JDBC would block a callback thread |
| Which cursor decides | The application's | The later of it and Tenure's copy, which skips changes after the database is restored |
| Unacknowledged changes | Assign the shards again | Deliver them again, which repeats a commit whose answer was lost |

With 6,000 puts of 100 bytes at about 200 per second in 4,096 partitions, whole cursors took 16.0 MB and the shards' cursors 1.3 MB, in one run.
A change still costs its shard's 64 positions.

A token alone does not free a shard: an instance that is paused inside a transaction keeps the row lock. The example's new owner terminates that backend.

`verification/mirror` passed both of two runs on 8 cores, in 77 s and 71 s, with 1.018 million keys. Each fault occurred during the snapshot, except perhaps the last kill.

## HTTP

A request per poll would subscribe to 4,096 partitions each time, and an acknowledgement with a cursor would carry 20 KB. So the stream is the
instance. A receipt is written to an internal key under its lease, which the streaming server reads. That needs no affinity in a load balancer, and allows one batch in flight.

The server at first polled that key. It now watches it: the feed omits internal keys only from prefixes. A watch sees every put, so one key replaced the 16 that guarded against delayed retries.
The table below was measured with polling. The two were not compared.

With application cursors, the acknowledgement of an `assigned` event carries the stored cursor, one round trip per shard. On the command line the cursors are the last
line of a batch, so a command that sees a truncated input stores nothing. Two HTTP and two command-line instances mirrored into SQLite while one of each was killed and one paused for 15 s; both mirrors
equalled a scan, and no id was applied twice. A million rows over HTTP carried 2.7 MB of cursors in 236 MB of events.

## Times

Three nodes and a Python HTTP caller on one 8-core machine, without TLS. Each cell is the range of three calls, including the first.

| Call | 1,000 keys, 64 partitions | A million keys, 4,096 partitions |
| --- | --- | --- |
| Consume everything in batches of 500 (two calls) | 0.56 to 0.81 s | 9.4 to 12.4 s |
| The same in batches of 5,000 (one call) | 0.56 s | 4.8 s |
| Reset | 22 to 63 ms | 38 to 188 ms |
| Skip | 14 to 28 ms | 16 to 31 ms |
| Lag per shard | 17 to 40 ms | 50 to 137 ms |
| The whole log for 1 prefix without a match | 14 to 26 ms | 0.39 to 0.63 s |
| The same for 64 prefixes | 19 to 31 ms | 0.39 to 0.41 s |
| An empty snapshot of 1 prefix | 23 to 97 ms | 0.30 to 1.4 s |
| The same for 64 prefixes | 0.38 to 0.95 s | 9.7 to 12.6 s |

On the command line, `consumer reset`, `skip` and `shards` took 0.7 to 1.0 s in the small case and 0.9 to 1.6 s in the large one, once each on six busy CPUs.

A snapshot scans each prefix in each partition. One scan of their common prefix would need a wider permission, and could read the whole store.

## Growth

These were checked again on a shared machine. 60 idle consumers in 4,096 partitions append 0.81 GB per node and day, against 15 GB in 0.1.0; 6 append 0.04 GB, so it is
still more than linear. With 1,000 abandoned consumers in 16,384 partitions, nodes with 700 MiB of heap answered every scrape, though on six busy CPUs four scrapes in a minute had no measured lag. A hash-tagged prefix resumes
over 4 million other puts in 0.01 s. 100,000 keys with a TTL of a year took 11.9 MB of RocksDB files after one write each, and 37, 11.4 and 11.2 MB after 10, 20 and 30. A node's heap was 45 MB after 2,000 HTTP principals.
