# What storage costs a node, and whether to write values fewer times

## Problem

On a shared machine, long syncs had taken 4 to 8% of the time, and a value was said to be written three times: to the journal, the archive and the value log. No idle machine had been traced.

## An idle machine

e9d0a023 in the production shape with 10 GB and `retention_bytes=3GiB`, at 32,500 operations/s per core, with `bench/trace-disk 45` and `--stalls`. One run; the CPUs waited 1 s for the host. The tracing slowed the loops.

| Requests of the three nodes | Share of the disk's time | Per second | MB/s | Longest, ms |
| --- | --- | --- | --- | --- |
| Journal: write; flush; inode | 21.8%; 18.5%; 3.9% | 3,612; 3,670; 748 | 94 | 2.4 |
| Archive: write; inode; discard | 2.4%; 0.8%; 0.6% | 139; 194; 28 | 43 | 1.6 |
| Value log | 0.8% | 15 | 21 | 2.2 |
| RocksDB's compactions | 0.5% | 31 | 11 | 3.4 |
| Gets that miss the page cache | 2.4% | 455 | 3 | 1.3 |

An operation takes 0.018 syncs and 860 written bytes. A sync took 0.29 ms at the median, 1.27 at p99 and 2.45 at p99.9. Those over 2 ms took 2.0% of the time, summed over the nodes:
1.2 with an idle disk, so waiting for a CPU, 0.5 behind the journals' own requests, and **0.2 behind all bulk writes and discards**. Those over 5 ms took 0.1%.
**The disk does not set the p99 of this shape.** The loops were 95% busy. The 4 to 8% had come from the machine's other users.

## Writing values fewer times

The records are about 88 MB/s on the three replicas. The journal writes them 1.07 times, the archive 0.49 times, because it compresses, and the value log 0.24 times, because it also drops overwritten rows. That is 1.8 times, not 3. None of these was built:

| Option | MB/s, against 158 | Cost |
| --- | --- | --- |
| Journal segments become the history | 209 | No segment is recycled, so each is first written with zeros. The history takes 2.2 times the space, and one partition's reader reads all partitions |
| The same, in files that are not pre-written | 115 | Every sync also writes the inode and extents: three requests in place of two |
| The state refers to the archive | 137, and more for copies | Retention must copy each file's live values, and a get decompresses 32 KiB on the loop, which is the bottleneck |

The most that any could save is 3% of the disk's time and about 1.3 µs of 26, none of it on the loop.

## Changes

Alternating runs on two CPUs of a busy machine.

| Change | Before | After | Method |
| --- | --- | --- | --- |
| The archive uses LZ4 with an acceleration of 3 | 1,793; 1,924; 1,976 ns per record | 1,633; 1,677; 1,791 | `LogStoreBenchmark DIRECTORY 82 120000 5 text` |
| The write-back keeps LZ4's table between values, looks a key up once instead of twice, and prefetches 32 slots | 2,194; 2,512; 2,479; 1,914; 2,318 ns per row | 2,038; 1,462; 2,060; 1,573; 1,852 | Batches of 5,000 overwrites of `factory`'s values, among 4 million keys |
| Archive reads load windows of 256 KiB: the largest request | 7,872; 8,192; 5,120 KiB | 256; 256; 256 | The same benchmark's reads, under `perf` |
| Their time for 570 MB of records | 1,126; 1,087; 1,176 ms | 1,439; 1,304; 1,231 | |

| LZ4 alone, on `factory`'s values: ns per value, and size | Plain | Kept table | Acceleration 2 | 3 | 4 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Blocks of 32 KiB | 547, 0.514 | 548, 0.514 | 389, 0.520 | **345, 0.521** | 334, 0.522 | 290, 0.529 |
| Single values | 736, 0.638 | **643, 0.638** | 500, 0.677 | 424, 0.705 | 395, 0.735 | 314, 0.799 |

- With acceleration 3, blocks of other JSON and of English grow by 6 and 5%, and take 22 and 12% less time. Single values stay at 1, because their size decides what fits the page cache.
- A repair must fit the damaged block's space, so it tries both compressors. Release 0.2.0 has only the plain one, whose result is nearly always smaller. If it is not, that release copies the history back instead.
- The kernel's read-ahead of 8 MiB occupied the disk for up to 7.5 ms. The scrub and every reader of old history caused that, and no benchmark of a few minutes has either. The scrub now also evicts the file that it has read.
- My first version loaded only the ranges that a read needs. It made 5,600 requests instead of 600, and took two to four times as long.

## Gets that miss the row cache

With 10 GB they take 7.6% of the loop: `preadv2` 4.9, the hash index 1.6 and decoding 0.9. A program of 30 lines read 300 B at random offsets of 1.5 GB of cached files, with the CPU's cache polluted between reads:

| Read | ns, three runs | Verdict |
| --- | --- | --- |
| `preadv2` with `RWF_NOWAIT` | 2,365; 1,965; 2,422 | Today's |
| The same, eight in a row | 2,238; 2,057; 2,200 | Collecting an iteration's misses gains nothing: the time is in the dependent cache misses within one call |
| `mincore`, then a copy from a mapping | 2,435; 2,012; 2,602 | No gain |
| A copy from a mapping | 710; 732; 838 | It would save 3% of the loop. But 150 reads a second go to the disk, and would block the loop for about as long, and for ever on a hung disk |

Waking a reader thread costs the loop about 19 µs, as waking the journal does, which is as much as an iteration's misses. So the path is unchanged.

## The value log's collector

It starts once garbage is a third of the live bytes, which takes the production shape about six minutes. **No shorter benchmark includes it.** With 1.5 GB it started after 90 s, and took 4 to 8% of a CPU, as much as the write-back.
It then writes each stored row 1.1 to 1.3 more times.

| Change | Before | After | Method |
| --- | --- | --- | --- |
| The scan of the index has one predictable branch, the sort compares numbers, and slots are prefetched | 2,948; 2,683; 2,861 ns per written row | 1,712; 1,929; 2,178 | Uniform overwrites of 2.5 million rows, alternating on one store. The three were not measured apart |
| A segment's cost is divided by the square root of its age | 1.11 copies per write | 0.84 | `ValueLogStoreTest.leavesNewSegmentsUntilTheirHotRowsAreReplaced` |
| Each group's index checkpoint is due at 1.5 to 2.5 times its size, not at 2 | | | Not measured. Groups grow alike, so all 320 MB would be written within one or two checkpoints of the state |

A model with 5 million keys and 200 segments chose the rule. Cells are copies per written row, in checkpoints 300 to 1,000:

| Score of a segment with the live share `u` | Zipf 0.99 | Uniform |
| --- | --- | --- |
| `1 - u` (before) | 1.32 | 1.14 |
| `(1 - u) age / (1 + u)` | 1.17 | 1.14 |
| **`(1 - u) sqrt(age) / u`** | **1.12** | **1.14** |
| Those two with the age of the rows instead of the file | 1.96; 1.14 | 1.52; 1.20 |

A larger allowance of garbage would save more, but costs disk and page cache, so it is unchanged.
A prefetch of the rows in `SortedRows` gave 845, 838 and 1,001 ns against 934, 924 and 859, and was dropped.

## What remains

A longer run with these changes, 10 GB and 30,000 per core, met a contended host and ended by its timeout, before the collector started and without latencies. Its threads on one node, as shares of a CPU, over four minutes:

| Run | Journal | Archive | Write-back | Compaction |
| --- | --- | --- | --- | --- |
| This one | 26 to 29% | 7.3 to 8.3% | 6.4 to 7.0% | 0 to 9%; 23% just after the preload |
| The first, at 32,500 and under tracing | 19% | 11% | 9% | 5% |

The conditions differ, so the rows show no gain. **The journal is now the largest cost of storage.** It follows the number of syncs, probably because a faster loop starts more of them.
Each takes about 160 µs of CPU, mostly for its two or three requests and sleeps. A minimum period between syncs would trade that for latency, and was not tried. Neither was the mount option `lazytime`, which should spare a fifth of the syncs the inode's write.
