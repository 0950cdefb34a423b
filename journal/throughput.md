# Throughput and tail latency on one machine

Three nodes of two cores each, managers on the same cores, 64 partitions, one shared disk, measured with `bench/roofline`
on otherwise idle 32-core AMD EPYC virtual machines. Every run has a fresh seed and checks its answers; none found a violation.
**The runs are short** (4 to 14 s after a warm-up of 4 to 14 s), and a figure without a list is one run.

Current figures are in [the performance page](../docs/performance.md). The first round used heaps of 1.5 GiB, the second of 4 GiB.

## First round (df2b9af)

| Workload | Target | Measured | Limit |
| --- | --- | --- | --- |
| `put` | 250,000/s | 259, 263, 246 k; 48dd2b2 alternately 180, 175, 179 k | Loops 80% busy, 1 GB/s to disk |
| `factory --scale 0.43` | 150,000/s, every p99 ≤ 10 ms | **Missed.** Put p99 35 and 30 ms, worst type 46 and 33 ms, feed lag p99 73 and 68 ms. The third run collapsed | Checkpoints, disk |
| `mixed` | 580,000/s | 543 k | Loops 87% busy |
| `mixed-open` | put p99 ≤ 10 ms at 205,000/s | 13.3 ms | One slow second in five |
| `mixed-readers` | 260,000/s | 239 k | Loops 94% busy, sending about 2.4 GB/s |
| `lock` | 120,000 cycles/s | 83 k on a new cluster; 124 k after another workload (87ec979, ZGC) | Compilation, then the loops |
| `single-put` | p50 < 0.75 ms | 0.96 ms while still compiling; 0.70 ms after two workloads (87ec979, ZGC) | Thread wake-ups |
| `ycsb-a`, `ycsb-b`, `ycsb-c` | 620 k, 953 k, 1.69 M/s | 647 k, 1.57 M, 2.11 M | Loops 90 to 97% busy |
| `insert` (unbounded new keys) | 530,000/s | 134 k (34fc35a) | All six cores; see [the roofline](roofline.md) |

The collapsed run was overloaded from the start of its measured time and stayed so: 58,604 calls failed, feed lag p99
was 25 s, readers read from the log, and ZGC took a third of the servers' CPU. Its virtual CPUs waited 46 s for the host,
against 1 and 4 s in the other two. Neither the trigger nor the reason for not recovering was isolated.

In one 7 s run on tmpfs that held no checkpoint, `factory --scale 0.43` met every limit (worst p99 9.9 ms). The highest scale that
meets them on disk was not searched for. Nothing here was measured with 4,096 partitions.

## Each change

| Change | Before | After | Evidence |
| --- | --- | --- | --- |
| G1 with a pre-touched heap, huge pages and compact headers | `put` 134 k | 236 k | Overstated: the first run also paid the machine's first-touch faults. The same code later gave 175 to 180 k |
| ZGC instead of that G1 | `put` 236 k, pauses up to 34 ms | 269 k | One run each. Later ZGC runs logged about 1 ms of pauses in all, with a rare 9 to 12 ms one |
| Feed sends spread over the batch interval (87c4e92) | `factory` put p50 6.4 ms | 5.7 ms | Not isolated: another machine, and the generator moved to ZGC |
| Short time slices for the loop and the journal (87ec979) | put p50 5.7 ms | 3.2 ms | One run each; the host delayed the slower run more |
| Generator on ZGC with a bounded, pre-touched heap | Lateness p99 12 to 14 ms | 0.3 to 1.5 ms | Many runs |
| One reused array per cached key (10f1374) | `ycsb-a` 503 k, GC 1.38 µs per operation | 551 k, 0.30 µs | One run each; under G1, 510 k to 638 k |
| Paced archiving (0b9c703) | put p99 66, 80, 97 ms | 82, 58, 39 ms | Alternated; the ranges overlap. Median p99 of the eight seconds before the checkpoint: 13, 10, 12 against 11, 7, 8 ms |
| Paced checkpoints (df2b9af) | Worst second 102, 81, 83 ms | 40, 32 ms, and the collapsed run | Not alternated. The disturbance now lasts 4 to 6 s instead of 2 to 3 |

## What failed, and what it costs

- **ZGC without a bounded, pre-touched heap** made the generator up to 2.8 s late in four of four runs. Pre-touching 4 GiB
  takes about 4 s on two busy cores, which every start of such a node now pays.
- **ZGC is not the fastest everywhere.** Its heap is shared memory, for which this kernel has no huge pages. After the cache change, G1
  with huge pages led on `ycsb-a` (638 k against 551 k) and `insert` (161 k against 134 k), but paused for up to 78 ms on `insert`.
  ZGC's director thread also costs an idle node 0.7% of a core.
- **The cache change did not help inserts:** 163 k before and 134 k after under ZGC, 139 k and 161 k under G1. In six seconds the
  figure depends on whether a compaction falls inside the run.
- **Wrong guess: archiving is the main tail.** Per-second percentiles showed the checkpoint, on all three nodes at once.
- **Smaller bulk syncs alone** (34fc35a) could not be judged, because the generator was late in those runs.
- Shared direct buffers for feed frames were not built: in a `factory` profile the copies were about 2% of the loop.

## Second round: the tail of `factory`

A temporary trace logged every loop phase and worker task over about 2 ms. The loop lost its CPU for 3 to 4 ms at a time, which is this kernel's
timer tick: Linux put a compaction, the compiler or the collector beside it, although the other CPU was mostly free. Copying a partition's
dirty rows blocked it for another 3.4 ms, 64 times per checkpoint.

The options were switched on a running cluster, 6 s each, at 150,000/s with 16 readers and a checkpoint every 3 s. The disk was shared with other
work, and a compaction did not fall into every window, so only the differences in steadiness count.

| Option | p99 of all requests in each second, ms | Verdict |
| --- | --- | --- |
| Unchanged | 24, 9, 15, 8, 10, 11; later 7, 7, 6, 6, 12, 7 | |
| Background threads at nice 10 | 5, 7, 11, 8, 11, 42 | A whole run had put p99 17 ms. A starved Java thread would also delay safepoints |
| Loop and journal at nice -15 | 7, 8, 14, 15, 9, 14 | Needs a privilege |
| Background threads at `SCHED_IDLE` | 13, 16, 6, 6, 6, 6 | They can starve, and an unprivileged process cannot undo it |
| At least 500 µs per iteration | 9, 7, 16, 14, 9, 17 | 400 µs beside the chosen option was no clear gain either |
| The loop on one CPU, all others on the other | 7, 7, 6, 7, 7, 7 | **Chosen**, but with the loop free to use both. On tmpfs that was as good, apart from one 22 ms second |

A polling loop was also tried, but the switch made the managers poll too, so that run says nothing.

Alternated on an idle machine, three runs each, 8aa6824 against df71542:

| Workload | Before | After |
| --- | --- | --- |
| `factory` at 150,500/s, put p99 | 25.1, 21.4, 18.0 ms | 6.3, 8.1, 9.6 ms |
| `mixed` | 481, 636, 632 k/s | 612, 699, 759 k/s |
| `put` | 211, 338, 305 k/s | 291, 325, 349 k/s: inside the earlier range |
| `mixed-open` (205,000/s), put p99 | 8.4, 8.4, 6.2 ms | 8.7, 4.7, 4.6 ms |
| `insert`, 8 s | 161, 153, 162 k/s | 140, 159, 185 k/s: no gain |

That comparison covers three commits together. What is known of each alone:

| Change | Evidence |
| --- | --- |
| A CPU for the loop (366d959) | The table of options. Its cost: the compiler shares one CPU with the journal, and was still busier after the warm-up |
| Write-back without a copy (503a9a2) | Traced tasks of the write-back over 1.5 ms averaged 3.4 ms before and 2.5 ms after, under different loads |
| Write-back in key order (503a9a2) | In `insert`, flushes fell from 3.8 to 5.4 µs per operation to 1.9 to 3.5. The writer gained little, because sorting is now half of its time |
| Compaction at eight files of level 0 instead of four (503a9a2) | It moved the compaction out of the 26 s runs above, which flatters them. The later 45 s runs contain one, and had put p99 6.6 to 8.0 ms |
| Four bytes per step of the slot's CRC, and shortcuts in the search for request ids (df71542) | Each was 2.5% of the loop's profile. Not measured alone |

Wrong guess: that the first round's heap was the production one. `tenure dev` gave 1.5 GiB, so the row cache missed and the collector ran often.

## Third round: locks, inserts and 4,096 partitions

async-profiler on one node, with `-XX:+DebugNonSafepoints`. Each pair below alternated three times on ten cores of a machine whose other
cores and disk were busy, with 5 to 16 s measured after 5 to 18 s of warm-up. CPU is per operation, over all three nodes.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Intrusive tables for locks and pending requests; sorted indexes only while read or large (59296f0) | `lock`, k/s | 207, 200, 213 | 280, 283, 287 |
| | Loops, µs | 12.3, 12.7, 12.1 | 8.8, 8.5, 8.2 |
| Prefetching the rows of up to 24 records (99a10fd) | `put`: loops, µs | 9.0, 9.0, 8.9 | 8.1, 8.3, 8.1 |
| Archiving without a copy per record (b3f379b), in the same runs | `put`: archive thread, µs | 2.66, 2.53, 2.59 | 2.39, 2.35, 2.32 |
| Those two together | `put`, k/s | 284, 276, 253 | 315, 287, 314 |
| Sorting written rows by numbers made of key bytes (66cdb91) | `insert`: writer, µs | 4.7, 5.3, 6.6 | 2.2, 2.5, 2.6 |
| | `insert`, k/s | 197, 191, 152 | 217, 202, 201 |
| A busy loop keeps its CPU up to twice the queue length (9cf457b) | `factory`, 4,096 partitions, 4 readers, 126,000/s, with a compaction: put p50, ms | 12.0, 11.2, 6.0 | 4.8, 4.3, 4.4 |
| | Put p99, ms | 436 (7,279 calls failed), 80, 95 | 87, 161, 52: the ranges overlap |
| `-XX:MaxTenuringThreshold=1` (41cb073) | `insert`, k/s | 217, 202, 201 | 169, 211, 169: **no gain, perhaps a loss** |

The last one was adopted on a single pair (129 against 185 k inserts/s), which the alternated runs did not confirm. What still speaks for it is that
young collections cost `factory` with 4,096 partitions 0.44 to 0.66 µs per operation with it and 0.85 to 1.37 without, in runs that were not alternated.
The second thread for the feed is in [feed fan-out](feed-fan-out.md#a-second-thread).

- **A lock cycle** updated six general maps in each of four tables: three committed ones and the primary's copy. `HashMap` and `TreeMap`
  were about 40% of the loops. Wrong guesses: timers, the write-back of ended locks, the feed and RocksDB. None of them is on that path.
- **Much of the gap to Valkey was warm-up.** The comparison gave the lock code 2 s, and measured 105,000 cycles/s. The same code gave
  about 200,000 after 12 to 16 s. Under load, moving the heap to huge pages also takes up to half a CPU for a node's first 25 s.
- **The tail with 4,096 partitions** has no single cause. The loop has little reserve there, because a partition's objects are never in the CPU's cache. Samples per second
  showed stalls of 100 ms and more when the loop waited for a CPU 20 to 37% of the time, after the reservation was lifted, and when a young collection
  of the preloaded rows coincided with a checkpoint. Seconds with only a compaction had a p99 of 17 to 37 ms on the busy machine.

| Tried once and dropped | Result |
| --- | --- |
| G1 with huge pages and a goal of 8 ms, `factory` with 4,096 partitions | Pauses of 35 to 111 ms every 1.3 s, put p99 438 ms against 170. The loops took 11% less |
| No speculation on untaken branches, `put` and `lock` 2 s after `mixed` | 264 and 162 k/s, against 273 and 182 |
| `-XX:MaxTenuringThreshold=0` | 131 k inserts/s |

## What remains

- **The loops' profile is flat.** Apart from syscalls (about 18% for puts), no method has over 7%, and most samples are on loads that miss the cache.
  Prefetching across the requests of one read was not built; the prefetch above suggests 5 to 10%.
- **Inserts** have seconds whose p99 reaches 0.5 to 1.5 s, with no eviction, refusal or allocation stall in the runs that were inspected. Both CPUs are then
  saturated, mostly by collecting rows that nobody reads. Rows outside the heap would remove that; see [the roofline](roofline.md).
- **One client's put** was not optimized. Over half of the loop's and the journal's samples are in wake-ups, sleeps and notifications of the disk.
  Polling would shorten it, at the price of a busy core on an idle node.
