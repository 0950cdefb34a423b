# Applying records, and the row cache

## Problem

At 22,000 operations/s per core, applying records and looking up rows took 27% of a loop. A secondary spent about 3.7 µs on a record, nearly all of it waiting for memory:
each append carries one or two records of a partition, whose objects have left the CPU's cache since the last one.

## Design

- **A listed secondary applies in batches** (`ApplyQueue`). A log's records wait 20 to 40 ms. The end of the role, 48 waiting records, a record over 8 KiB and every record without effects
  (epoch start, scrub, history floor, start of the ages) apply them at once. To everything else the delay looks like a late commit index. Readers and watches are on the primary,
  except for hot partitions and failovers. A step applies 32 records plus twice those that arrived since the last step, so a backlog after a stall spreads over iterations and still shrinks.
- **A replica that does not serve keeps no index of its rows** (`UnindexedRows`). It appends each row to a segment, and the write-back thread selects the last row of each key.
  A former primary's table takes a new id at its next write-back, which abandons its cached rows. After a promotion, a key that the index lacks is searched in the hashes of the unwritten rows, and enters the index then.
  A table with a TTL in over an eighth of its changes stays indexed, because the writer would have to read each replaced row for its deadline.
- **The rows of an iteration's calls are prefetched** before the first is evaluated, for writes too, whose rows are then near when they commit. Eviction prefetches a segment's slots.

A secondary's unwritten rows no longer coalesce in memory, which takes about 95 MB more of the production shape's 800 MB (estimated). It no longer keeps hot rows, which
[cost 0.7 points of hits and gained 3 in a new primary's first 10 s](cache-admission.md).

## Each change alone

A driver ran one node's logs, states and stores on two cores of a busy machine, without sockets: 82 partitions, a third of them primaries, 1.7 million primary rows of 512 B, Zipf 1, a cache of 230 MiB.
Between iterations it wrote 200 KB to empty the CPU's cache. Switches changed every 200 iterations within one run of 30 s; the index needed two runs each, alternately.

| Change | Without | With |
| --- | --- | --- |
| Batches: a secondary's record, ns | 3,243 | 1,184 |
| No index: a secondary's record, ns | 1,730; 1,860 | 1,195; 1,160 |
| No index: the write-back thread per record, ns | 1,478; 1,690 | 1,507; 1,423 |
| Prefetch: a get; the commit of a put, ns | 3,924; 4,328 | 3,628; 4,184 |

In a real cluster (three nodes, TLS, 22,000 per core, 1.5 to 2 GB under caches of the production shape's proportions; one profile each), the three together changed these shares of a loop:

| | Secondary's apply | Primary's apply | Lookups, with the prefetch | Misses |
| --- | --- | --- | --- | --- |
| Before | 10.5% | 6.7% | 3.4% | 6.2% |
| After | 5.3% | 5.7% | 2.5% | 6.9% |

**The next bottleneck is the miss,** about 6 µs, of which `preadv2` is 60%. The same code takes 1.7 µs in a loop of its own, so the rest is cache misses in the kernel's and the index's structures.
A reader thread would cost more: waking it takes the loop 15 µs, for about three misses per iteration. A mapping would block the loop on a slow disk, and delay the closing of a killed node's sockets.

## What failed

- **Indexing all unwritten rows at a promotion.** For the 14 partitions that a node takes over, it stopped the loop for 41 to 43 ms, and for 99 ms with values of 16 B. Chaining their hashes takes 7 to 12 ms in all, in a cold JVM.
- **Touching the objects of eight partitions before applying their records.** With 4,096 partitions a secondary's record took 3,270 ns instead of 3,870; with 82, and on primaries, nothing changed. Not worth a method in every table.
- **Prefetching a put's row at its sync instead of its admission.** It saved 3% of the driver's time, or 0.6% of a loop.
- **Huge pages for the value log's index.** A miss took 1,670 to 1,720 ns with them, and 1,540 to 1,770 without.
- **A timer for the queue.** `SmallCallersTest`, in which a timer costs 1 ms, missed its median latency (1.08 s against 1). Syncs and the node's tick now start the steps.
- **Wrong guess: batching worsens the gets' p99.** A prototype with one timer per partition once had 93 ms against 19. Without any batching, the gets' p99 is also twice the puts'
  whenever a loop saturates for a second (74 against 34 ms, and 117 against 53). The probable cause, which was not isolated: gets and writes take equal turns there, and gets are three quarters of the calls.
