# Cheaper reads and less compaction in RocksDB

## Problem

In the [production shape](production-shape.md), reads of RocksDB took 7 to 8 µs per operation and compaction 2 to 8. In a profile of gets on the store that a preload had left, with ten files in level 0,
the top entries were lookups in partitioned filters and indexes. Decompression took 3%. A prototype with whole indexes and filters and no block cache nearly halved the reads, but had no memory limit.

## Reads

Uniform gets from the page cache, on one million rows of 512 B under two checkpoints of 280,000 rows in level 0. CPU per get in µs, as the median of 15 interleaved rounds on a machine
with a load average near 100, so only the ratios carry over. Each row but the last two adds to the one above.

| Configuration | Filling the block cache | Not filling it |
| --- | --- | --- |
| Write buffers of 64 MiB: six files in level 0 | 36.3 | 34.2 |
| Write buffers of 192 MiB: two files | 28.9 | 26.6 |
| Index and filter partitions of 32 KiB | 26.4 | 25.2 |
| HyperClockCache | 25.1 | 21.3 |
| 192 MiB, whole filters in the block cache | 24.4 | 21.7 |
| 192 MiB, whole indexes and filters, no block cache | | **15.6** |

On the preloaded store, pinning all partitions, filling the cache on one get in 16, and reading into a reused array each changed less than the noise.

**The layout now follows the size.** New files get whole indexes and filters while those of all files fit a budget, which is 144 MiB by default. They took 104 MB for 10 GB of data, before the index's
restart interval was raised to 16. Beyond the budget new files are partitioned, as in 0.1.0, and reads fill the block cache. Files of 0.1.0 stay as they are until compaction rewrites them, and give no gain until then.

Rejected by reasoning: bounding whole indexes by `max_open_files` or by the block cache. Past the limit, each get would reload about a megabyte. Choosing the layout only at start-up does not bound a store that grows.

The test of the bound found that pinning level 0's partitions let the block cache grow to 9.3 MB with a capacity of 5 MiB, probably because a file keeps its pins when it moves down unchanged. Nothing but a file's top-level index is pinned now.

## Compaction

A model at 1/64 of the size: 200 checkpoints of Zipf-distributed rows after 60 unmeasured ones, with compaction finishing after each. Sizes are scaled back. One run each.

| Write buffer, MiB | Level 0 files | Base level, MiB | Level ratio | Bytes compacted per byte flushed | Mean sorted runs | Largest size, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 64 (0.1.0) | 8 | 512 | 10 | 4.82 | 6.5 | 7.1 |
| 192 | 4 | 512 | 10 | 4.37 | 4.5 | 7.1 |
| 192 | 4 | 1,024 | 10 | 4.43 | 3.5 | 7.1 |
| 192 | 4 | 1,536 | 5 | 5.14 | 3.5 | 7.7 |
| **192** | **6** | **1,536** | **10** | **3.71** | **4.5** | **7.9** |
| 192 | 8 | 2,048 | 4 | 3.44 | 5.5 | 8.6 |

The chosen row compacts 23% less and reads fewer runs, for 11% more disk. Two such buffers and the index budget need a `state_memory_bytes` of 768 MiB instead of 512.
The block cache, 240 MiB of that, stays empty while all files are whole.
