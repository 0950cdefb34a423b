# Cached rows in segments

## Problem

The row cache had an entry and an array for each key: four million objects in the [production shape](production-shape.md). ZGC spent 2.5 to 2.9 µs per
operation, and each node ran a cycle of 1.1 to 3.8 s every 8 to 20 s. With two cores, the event loop then waited for a CPU.

## Options

| Option | Result |
| --- | --- |
| One FIFO queue of 8 MiB arrays for all rows, dirty or not | Prototyped: ZGC fell from 2.5 to 0.1 µs. It ran out of heap in two preloads, because an unwritten row at the queue's end blocked all eviction. It also copied large values for each get |
| Slabs by size class | Not built. Memory stays with a class after value sizes change |
| Memory outside the heap | Not built. The collector does not trace a byte array either, and `row_cache_bytes` keeps its meaning |
| **Segments of up to 64 KiB that a table owns until they are written** | Chosen |

- **Only written segments are evictable,** so eviction never meets a row that must stay. Unwritten ones are bounded as before, by refusing writes once they reach `row_cache_bytes`.
- **Write-back hands whole segments to the writer,** with no work per row on the event loop. A later change of such a row goes to a new segment.
- **Dirty segments start at one row's size** and grow, so 4,096 partitions with a few rows each do not take 256 MiB.
- **A row over 4 KiB has its own array,** which gets share and an overwrite releases at once.
- **The index is primitive and has up to 256 shards,** so no resize moves millions of slots. It counts against the capacity and shrinks.
- **One eviction call retains at most 2,048 used rows.** Otherwise a cache in which every row was read would be copied whole in one loop iteration.
- **A table that nobody read since its last write-back has its segments evicted first.** That covers secondaries without knowing roles. An overwrite counts as a use,
  so a secondary still has the hot rows when it takes over. [An admission policy](cache-admission.md) came later.

The price is that a replaced small row occupies its old segment until that is evicted.

## Measurements

A driver called one node's `RowTable`s directly, with no store: 820 MiB, 82 partitions of which a third are read, 18 million keys, Zipf 0.99, log-normal values of mean 512 B, and
a write-back every 20 s. It ran under ZGC with a heap of 3.2 GB. After 300 simulated seconds, a sixth of the partitions became primaries. One run each, at the same time, on a machine with a load average near 100,
so the CPU figures are high. They are per operation of the driver, and the thread's figure includes the driver's own work.

| | An object per row | Segments |
| --- | --- | --- |
| ZGC's threads, µs | 2.33 | 0.09 |
| Calling thread, µs | 2.29 | 1.79 |
| Hit rate, seconds 180 to 300 | 84.7% | 86.3% |
| Hit rate of the new primaries, first 10 s; first 60 s | 69.6%; 74.0% | 68.3%; 73.5% |

The driver did not check values; `RowCacheTest` and `RandomizedStateTest` do.

On a cluster, this and the [cheaper reads](state-reads.md) were compared with the commit before them, once each: `factory` at 36,000 operations/s on 2 GB, with TLS, 3 GiB per node and a row cache of 160 MiB.
The machine was shared, and its host stalled the earlier version for two seconds, so latencies cannot be compared. No request failed.

| | Before | After |
| --- | --- | --- |
| Garbage collection, µs per operation | 3.5 | 0.7 |
| State reads | 16.6 | 14.0 |
| Write-back | 1.3 | 0.9 |
| Compaction | 0.0 | 11.5 |
| Event loops | 60.0 | 62.4 |
| Preload, s | 48.9 | 31.7 |

The compaction was probably the preload's, which fell inside the measured 50 s in one run only. Reads gained far less than in isolation; at this low rate, waking a reader for each miss may dominate.

Two runs on 10 GB at 60,000 operations/s, with segments alone, had a load average of 64 to 72 and showed no gain: collection took 3.7 µs against 3.3. The run with segments was overloaded from its cold start,
with three times the compiler's CPU, and failed 242,000 requests; the other failed 3 in its warm-up. At 150,000 before the change and at 90,000 after it, the cluster was overloaded too.

## Wrong guesses

That counting an array's length bounds its memory. With heaps of 384 MiB and values of 1 MiB, nodes ran out of heap after about 90 rows, with the old cache too, and not with 512 MiB. In so small a heap ZGC gives each
such array a page of 2 MiB. The cache now counts that page, and the same run finishes without a failure. Smaller heaps were not tried.

That a key's committed row could be dropped once its last queued task had run. An expired key was then evicted before its record committed, its stored deadline was unknown, and
its entry in the deadline index stayed. `PrimaryStateTest.expiresMoreKeysThanFitInCacheAndThenBecomesIdle` found it. The pin now keeps the row until the commit.
