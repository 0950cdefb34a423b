# The journal's syncs, and what shares their disk and loop

## Problem

A record waits 1,120 µs for its sync, of which the write and the sync take 353. The syncs' p99 was 4 to 45 ms, and at low rates per node they take a sixth of all CPU.

## What the disk does

`perf record -e block:block_rq_issue -e block:block_rq_complete`, for 30 s of three nodes at 22,000 operations/s per core on one virtio disk with ext4, no journal and `discard`:

| Request | Median service time | Share of the time |
| --- | --- | --- |
| Flush | 86 µs | 33% |
| Write of up to 64 KiB | 70 µs | 29% |
| Write of 256 KiB; 1 MiB | 240; 700 µs | 3% |
| Discard of 2 MiB; 64 MiB | 0.5; 8 to 14 ms | 2% |
| Read-ahead of 2 to 4 MiB by the value log's collector (a later run) | 0.6 to 4.9 ms | |

The device serves one request at a time, and **it is 70% busy with 1,200 syncs per second and node**. A fifth of the syncs also write the inode, because the
modification time has changed; without a file system journal, `fdatasync` does not skip that, and no flag of a regular file prevents it.

## Changes

Only the last was measured alone.

- **RocksDB deletes a table in steps of 2 MiB,** as the archive and the value log already did. Deleting a table was the only large discard of a node.
- **The collector loads exactly the range that it copies,** and a compaction reads 512 KiB at a time.
- **The archive verifies records while their chunk is in the CPU's cache,** and prefetches them when it regroups them. Those cache misses were 26% of its thread, and are 21% in a later profile of another load.
  The archive took 1.5 µs per operation against 1.6, which is within the noise.
- **The archiver visits the logs in slices of 128.** With 4,096 partitions, each segment stopped the loop four times for 3 to 11 ms. Planning and indexing no longer do.
  A manifest's snapshot (2 to 4 ms) and the removal of a file from all logs (6 ms) still do, because each must be atomic.

## What remains of the tail

A later trace added `ext4:ext4_sync_file_enter` and `_exit`, at 20,000 per core on a machine with a load average of 155. The syncs had p50 0.4 ms and p99 3.3 ms. During those over 2 ms, the disk was:

| Serving a journal's own write or a flush | Idle, so a thread waited for a CPU | Serving the archive or the write-back | Serving others |
| --- | --- | --- | --- |
| 61% | 26% | 5% | 8% |

So there the tail came from the busy host, and smaller bulk writes would not shorten it. [An idle machine](storage-costs.md) was traced later. Nearly every sync wrote the inode in that run, probably
because other processes' fine-grained timestamps advance the kernel's coarse clock.

## Not built

| Option | Result |
| --- | --- |
| Overlapping syncs, or a sync thread that takes the next batch without the loop | By the numbers above they save about 250 µs of a put's 2.6 ms on a disk of its own. They raise the sync rate by half, which a shared disk cannot serve, and each sync costs 86 µs of CPU |
| A pause after each sync, in proportion to the disk's queue | See below: less CPU, but more latency |
| Pacing by `sync_file_range`, and the flush through an unmodified file | It would avoid the inode's write, but no file system promises that it is durable |
| Cutting RocksDB's tables between the keys and the index's journal | With 18 million keys, compactions took 39 s over 40 checkpoints, against 34 s. Nearly all of it is the preload's backlog; later they take 0.6 s per six checkpoints |
| LZ4 with an acceleration of 4 for the archive | 28% less time for 2% more bytes of JSON. But a repair compresses a block again, and must get the same bytes |
| Secondaries keep values only in the archive | Write-back and archive take 2.8 µs of an operation's 35, none on the loop, and half of that would remain. Retention would have to copy the live values out of each file, and a promoted node would read a 32 KiB block per miss |

The pause was tried in a program of 30 lines: each thread syncs the records that have arrived, 2,000 per second, and then pauses for `k` times the mean sync's excess over 0.4 ms. One run of 2.5 s each.

| Writers, `k` | Syncs per second | p50 / p99, ms | Cores |
| --- | --- | --- | --- |
| 40, 0 | 30,180 | 1.9 / 3.7 | 2.6 |
| 40, 1 | 19,188 | 2.2 / 4.2 | 2.0 |
| 40, 2 | 18,135 | 2.1 / 5.0 | 2.0 |
| 40, 4 | 15,493 | 2.1 / 6.1 | 1.8 |
| 40, 0, with `O_DIRECT` and `O_DSYNC` | 33,414 | 1.6 / 3.2 | 2.3 |
| 12, 0 | 17,849 | 0.5 / 1.1 | 1.5 |
| 12, 2 | 17,470 | 0.5 / 1.3 | 1.5 |

Wrong guess: that 40 writers queue so long that waiting outside the disk costs nothing. The kernel merges their flushes, so a deep queue is served more cheaply.
