# Engines for the state store

## Problem

In the [production shape](production-shape.md), release 0.1.0 spends about 13 µs per operation in the state store: on reads that miss the
row cache, on compaction and on write-back. The whole budget for 40,000 operations/s per core is 25 µs.

## Method

A separate benchmark, which is not in this repository, played one node's part open-loop: 40,000 writes/s and 37,000 gets/s over 18 million keys, on
virtual machines with 2 cores and 8 GiB. It had no network and no archive. It occupied the row cache's memory, but did not count the cache's CPU.
The main runs began after 750 to 1,350 s of replayed load, when disk use had levelled off.

The machines' speed varied by a factor of two, so CPU is scaled by a calibration loop that ran alongside, and differences below 15% mean nothing.
Figures are for three nodes at 150,000 operations/s, and include 0.9 µs for the benchmark itself. All rows read in 156 runs had their expected
bytes. Halted processes recovered to their applied index in 57 trials; power loss was not tried.

## Three designs

- **A** is release 0.1.0: one column family, leveled compaction, partitioned indexes and filters in a block cache.
- **B** gives each partition a column family with universal compaction. It keeps whole indexes and filters in memory without a limit, has no block
  cache, compresses each row by itself and writes back one partition at a time over 30 s.
- **C** appends rows to a log per partition, finds them through an off-heap hash table, and uses RocksDB only for key order. It reads from the
  page cache on the event loop, and drops a secondary's pages after writing them.

B and C also cached only primaries' rows, with W-TinyLFU. Medians of five runs of 180 s; a sixth machine was left out, because its host took half a core.

| | A | B | C |
| --- | --- | --- | --- |
| CPU per operation, µs (range) | 17.3 (16.0 to 18.3) | 8.2 (7.4 to 8.6) | 3.2 (3.0 to 3.4) |
| CPU per write; per cache miss, µs | 9.2; 53 | 4.8; 31 | 2.6; 7.6 |
| Get p99, ms (range) | 97 (6 to 594) | 2.1 (1.6 to 7.7) | 0.9 (0.5 to 2.5) |
| p99 of a small write with its sync, ms | 7.3 | 3.2 | 4.9 |
| Bytes written per byte put | 1.3 | 1.0 | 0.64 |
| Disk, GB; native memory, MiB | 7.3; 830 | 8.0; 180 | 10.1; 815 |
| Start after a halt, before replay, s | 0.4 | 0.5 | 3.5 |

Get p99 in ms on other workloads, for each run. "Seconds" is overload.

| Workload | A | B | C |
| --- | --- | --- | --- |
| Uniform keys | Seconds | 121, seconds | 3.9, 8.3 (37 with more garbage and a shorter warm-up) |
| Only inserts | Seconds | 10, 21 | 3.7, 9.1 |
| 20 GB | Seconds | 5.7, 13 | 9.2, 11 |
| The minute after a peer's failure | Seconds | 101, 205 | 18, 12 |

On the first three, C cost 6 to 9 µs and B 11 to 23.

## The row cache's policy

Simulated hit rates of gets. Dropping a secondary's rows once written gains most of what W-TinyLFU does, so [the cache](row-segments.md) does only that.

| Policy | 0.8 GiB | 2 GiB |
| --- | --- | --- |
| Second chance, all rows | 81.8% | 89.8% |
| Second chance, primaries' rows | 85.1% | 93.7% |
| W-TinyLFU, all rows | 86.6% | 93.5% |
| W-TinyLFU, primaries' rows | 87.3% | 94.2% |

Delaying write-back by 5, 30 and 120 s stored 0.47, 0.36 and 0.28 rows per write, and held 34, 159 and 499 MiB of dirty rows.

## What did not help

Mostly one run each. The options were tried on earlier forms of B, hence the differing references.

| Attempt | µs per operation | Reference |
| --- | --- | --- |
| A's RocksDB options under B's cache and write-back | 17.7 | 17.3 |
| BlobDB; its disk use passed 17 GB and still grew | 14.5 | 8.2 |
| LMDB; it read the disk 7,000 times a second | 12.8, 14.9 | 8.2 |
| C with RocksDB in place of the hash table | 10.7 | 8.2 |
| B in one leveled column family; with 256 MiB memtables | 8.9, 9.6; 8.8 | 8.2 |
| B in one universal column family | Get p99 40 ms, 13 GB of disk | |
| No compression | 12.6 GB of disk, 28 times the disk reads | |
| LZ4 by block; `mmap` reads | 9.4; 7.7 | 7.9, 8.2 |
| Ingesting table files; rate-limited compaction | 8.6; 8.3 | 8.2 |
| Ribbon filters; 2 KiB blocks with a hash index | 9.2; 9.7 | 7.7 |
| `multiGet`; HyperClockCache; 1 KiB blocks | 9.9; 10.0; 12.3 | 8.6 to 10.1 |

## Decision

**C is the best design, and is not built.** It needs a new stored format with a migration, and everything that RocksDB now provides: crash
safety at each step, checksums, range deletion and behaviour on a full disk. Its table takes 33 B per key, so hundreds of millions of small rows need
another path, and thousands of partitions would have to share logs. Without reads on the event loop, page cache advice and the cache policy it cost 6.2 and 6.7 µs.

B's column families and row compression change the stored format too, and its indexes have no memory limit. What is left of B without
those is in [state reads](state-reads.md).
