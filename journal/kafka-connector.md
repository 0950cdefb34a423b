# The Kafka Connect source

A model tester's own bridge with Kafka transactions worked, but companies deploy Kafka Connect. Connect commits a source's offsets in the transaction of its records, and fences old tasks, so the connector only has to give exact offsets.

## What an offset is

| Option | Verdict |
| --- | --- |
| A named consumer with cursors in Tenure | Two commits, so at least once |
| One cursor for each task | The task count could never change |
| One for each partition | With 4,096 partitions nearly every record adds an offset record, and a start needs 4,096 heartbeats |
| **One for each of 64 shards** | Chosen. At most 64 offsets of about 350 B for each commit |
| Only the last record of a batch has a new offset | A transformation that drops that record would repeat the others |
| An earlier cursor and a count of changes to skip | A snapshot's rows differ on the second read |

So every record has the exact cursor after it. Computing one takes time in the partition count, and so the offset is a map that computes itself when the worker reads it: once for each shard and commit.

## Heartbeats

Connect 4.4 saves no offset without a record. Without heartbeats, a connector that starts at `latest` and fails before a shard's first change would start later, and skip changes. And a selective filter's cursor would expire.
A first design skipped the heartbeat of a shard that had a record. A transformation may have dropped that record, so each shard that advanced gets one.

## Measured

`bench/kafka --faults` on 14 cores of a shared machine, with 4,096 partitions and two tasks, one run each:

| Version | Load | Delivered | Lag p50 |
| --- | --- | --- | --- |
| Connect's `SourceRecord` | 45,000 operations/s | 1,505,031 changes once, at 4,100/s for each task | Grew to 48 s |
| `ChangeRecord` | 60,000 operations/s | 2,029,193 changes once, at all 18,300/s | About 100 ms |

The wrong guess was that a worker reads an offset only to commit it. It also puts each record in a hash map, and `SourceRecord.hashCode` covers the offset. So the lazy map was computed for every record. A run at 3,000 operations/s had shown nothing.

With an offset that is one change too early, `ExactlyOnceTest` fails.
