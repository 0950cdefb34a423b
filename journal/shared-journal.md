# One journal for all partitions

## Problem

A node holds 82 to 4,096 replicas, and a partition of the reference workload gets about 24 records/s. A log file
per partition would cost one sync per record. A shared log fixes that and brings three problems: one partition can
pin everybody's files, a partition's history is scattered, and damage must be told from a torn tail.

## Decisions

The rejected options in this table were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Uncommitted records in a full segment | Archive them too. Truncation only changes the index, and retention skips a pinned file | Journaling them again: a stalled partition's tail is rewritten at every rotation, and replay sees records out of order |
| Metadata that outlives a segment | A snapshot in the manifest, tied to a marker entry in the journal | A snapshot in the journal: one that is larger than a small segment causes endless rotation |
| Replacing the manifest | Two pre-written files | Write and rename: deleting history would need free space |
| Archive index | One extent in memory per chain of 16 blocks or 256 KiB; blocks link backward on disk | An entry per block: 3,000 files of 4,096 partitions are 12 million entries |
| No spare segment yet | Extend the current file | Waiting: pre-writing 64 MiB can take long enough to get a replica evicted |
| Batch alignment | 4,096 bytes, because the kernel rewrites whole pages | 512 bytes. The price of the choice is padding: 2,000 records/s use about 130 MB of segments |

## Measurements

`LogStoreBenchmark` appends 600 B records open-loop with skewed partitions, reopens the store and reads everything back.

```sh
mvn -q -Dquick -pl storage -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xms1500m -Xmx1500m -XX:MaxGCPauseMillis=10 -cp "storage/target/classes:storage/target/test-classes:$(cat storage/target/classpath)" \
  io.tenure.storage.log.LogStoreBenchmark EMPTY_DIRECTORY 4096 250000 6 text
```

A 32-core AMD EPYC virtual machine with ext4, **shared with other work at a load average of about 30**. `dd` synced
4 KiB in 0.23 ms and wrote 980 MB/s. Ranges are over three runs of 6 s.

| | 82 partitions, 2,000/s | 4,096 partitions, 250,000/s, text | The same, random bytes |
| --- | --- | --- | --- |
| Durable after, p50 | 0.6 to 1.3 ms | 1.1 to 1.9 ms | 1.0 to 1.8 ms |
| Durable after, p99 | 5.0 to 8.5 ms | 13.5 to 17.7 ms | 9.6 to 17.0 ms |
| Durable after, maximum | 23 to 24 ms | 30 to 43 ms | 28 to 49 ms |
| `append`, elapsed | 1.5 to 1.8 µs | 0.62 to 0.71 µs | 0.62 to 0.68 µs |
| Sync worker, CPU per record | 107 to 123 µs | 1.1 to 1.2 µs | 1.0 to 1.2 µs |
| Archive worker, CPU per record | not at steady state | 2.2 to 2.3 µs | 1.4 to 1.6 µs |
| Reopening | 72 to 111 ms | 202 to 239 ms | 218 to 244 ms |
| Reading 1.35 GB, one read at a time | | 2.5 to 3.0 s | 2.2 to 2.4 s |

Single changes:

- **Native LZ4** compresses the text at 600 to 690 MB/s and decompresses it at 1,900 to 2,200 MB/s. The safe Java
  codec reached 180 to 240 and 380 to 590 MB/s; with it the archive worker took 3.2 µs per record (one run).
- **A sync after every MiB of bulk writing**, against one per file, alternately at 100,000 records/s: p99 was 14, 20
  and 32 ms against 35, 59 and 17 ms, which is within the noise of that machine. The archive worker's CPU per record
  was 1.7 µs against 3.1 to 3.7 µs; the second variant also buffers the whole file. The first is kept.

Open: how much of the p99 is due to archiving needs a quiet machine. Each archived segment visits every log on
the event loop several times (plan, index, snapshot), and the archive worker copies each record into an array of its own.

## Failures

`LogStoreModelTest` found three bugs in the first version:

- Recovery joined blocks into chains by index, and so could form a chain through a deleted file. The index now
  stores the exact previous location.
- A write that extended a segment on a full disk stopped inside the padding. Recovery accepted the batch, and
  archiving later read past the end of the file. A batch now counts only with its padding.
- A read returned an empty result although its index had become available while it ran.

Eleven deliberate faults, such as an omitted sync, were put into the code to check the tests. Two survived:
recycling a segment under a running read, and making the archive wait for the backpressure that only it can
relieve. The tests now delay workers, and both fail.

## Reusing every segment

The pool kept one archived segment and deleted the others. On a file system mounted with `discard`, such a deletion blocks every sync: 13 of the 14 seconds
with a sync of 30 to 49 ms had discards of 64 MiB or more. In a prototype, keeping the files and pacing RocksDB's deletions took such seconds from 14 of 142
to 1 of 214; the two were not measured apart. The pool now keeps every file unless the disk is short of space, and never holds more than the journal once needed.
Deleting archive files in steps of 2 MiB gained nothing (put p99 9.1 ms against 9.2), and was not built.
