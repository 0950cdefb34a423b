# The value log

## Problem

Release 0.1.0 spent about a third of a node's CPU on RocksDB's reads and compactions. [In isolation](state-store-engines.md), a tuned RocksDB cost
8.2 µs per operation and a value log 3.2. Both were then built into the node, because the log's gain has to pay for hand-written storage.

## What differs from the prototype

| Prototype | Product | Reason |
| --- | --- | --- |
| A log per partition | Four append positions, which all partitions share | 4,096 partitions would mean thousands of files and small syncs |
| The log holds the applied index, and the table has checkpoint files | The index's journal is in RocksDB, which is the only point of commit | Recovery never parses the log, so a torn tail needs no handling |
| 33 B per key, without a limit | 20 to 32 B per key. Beyond the limit, new rows stay whole in RocksDB | Memory is bounded, and 0.1.0's rows are simply rows beyond the limit: the upgrade converts nothing |

## Comparison in a cluster

Commit 984d3fa9 has the tuned RocksDB and `bench/compare-stores`; the next commit reverts it. The stores ran alternately on one 32-core virtual machine,
each with three clusters at once: two cores and 5 GiB per node, TLS, 5 GB, a restart with a cold page cache, 15 s of warm-up and 35 s measured.
The log has three runs. RocksDB has two, because its first, with the preload, exceeded the limit of 240 s, for which the log needed 211 s.

| Workload | | Tuned RocksDB | Value log |
| --- | --- | --- | --- |
| `factory`, 150,000/s offered | Served per second | 35,700; 27,900 | 35,100; 23,000; 23,200 |
| | Store threads, µs per operation | 27.2; 21.7 | 2.1; 35.5; 1.7 |
| The same with uniform keys, 75,000/s | Served per second | 11,600; 24,300 | 75,900; 71,200; 65,500 |
| | Failed after the warm-up | 2.1 and 1.7 million | 12,940; 172,812; 371,114 |
| | Store threads, µs per operation | 72.7; 56.7 | 6.1; 7.6; 2.3 |
| | All threads | 234; 163 | 61; 67; 61 |
| Inserts of 512 B, 45,000/s, all served | Put p99, ms | 758; 240 | 188; 203; 680 |
| | Failed after the warm-up | 574; 0 | 0; 0; 630 |
| | Store threads, µs per operation | 23.1; 14.5 | 20.3; 16.3; 17.6 |
| | All threads | 78; 82 | 93; 89; 83 |

Store threads are the readers, write-back and compaction. The log's cached reads run on the event loop, so only "all threads" counts them.
RocksDB's first insert run began on the rows of its aborted run.

**The runs are poor measurements.** The host withheld 300 to 600 CPU seconds in each, and the full rate hit processes that had just started, which was
a mistake: `factory` overloaded both stores, with the compiler at 13 to 40 µs per operation and 5,000 to 26,000 lost leases. It does not rank them,
and its served rate was lower with the log. Inserts are equal within the noise, contrary to the isolated benchmark, but the runs ended before
most of RocksDB's compactions.

**The value log stays** for uniform keys, where it served 2.7 to 6.5 times as much, and for the isolated results. The tuned RocksDB also keeps
its indexes in memory without a limit, and would need a conversion of 0.1.0's rows.

## The page cache

- **Archive files leave it** once four newer ones exist. They are written at 10 MB/s per node under `factory`, and competed with values that are read once in minutes. Its gain was not measured alone.
- **Reading a partition's values ahead at a promotion is removed.** Partitions share segments, so it read far more than the partition. On 24 nodes, in one pair of runs, a power loss cost
  596,000 failed requests and 414 MiB/s of reads with it, and 453,000 and 80 MiB/s without.

## When the index is full

`bench/StoreProbe.java` inserted 200 million rows of 16 B with `state_memory_bytes` at 1,638 MiB, at which the index takes 23 million small rows.
After a restart, a scan found every row intact.

| Million rows | 0 | 20 | 40 | 100 | 140 | 200 |
| --- | --- | --- | --- | --- | --- | --- |
| Peak resident memory of the JVM, MiB | 229 | 952 | 1,055 | 1,144 | 1,308 | 1,333 |

## Extreme workloads

[The figures](earlier-figures.md#the-state-store-and-extreme-workloads) are from the second form of `bench/cliffs`. The first offered 80% of the capacity
at once, from a new generator on two cores. Six of nine cases failed requests, from 10,192 (`failover`, all in the warm-up) to 1.5 million (`data-4x`, which also
filled the disk). With a ramp of 25 s, five of those six failed none. 2,000 clients that started at once were served 8,000 to 20,000 of 21,400 calls per second and
fell 28 s behind. Whether the generator or the nodes limited that run is not known.
