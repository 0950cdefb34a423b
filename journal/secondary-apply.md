# Applying records, and the row cache

## Problem

At 22,000 operations/s per core, applying records and looking up rows took 27% of a loop. A secondary spent about 3.7 µs on a record, nearly all of it waiting for memory:
each append carries one or two records of a partition, whose objects have left the CPU's cache since the last one.

## Design

- **A listed secondary applies in batches** (`ApplyQueue`). A log's records wait 20 to 40 ms. The end of the role, 48 waiting records, a record over 8 KiB and every record without effects
  (epoch start, scrub, history floor, start of the ages) apply them at once. To everything else the delay looks like a late commit index. Readers and watches are on the primary,
  except for hot partitions and failovers. A step applies 32 records plus twice those that arrived since the last step, so a backlog after a stall spreads over iterations and still shrinks.
- **A replica that does not serve keeps no index of its rows** (`UnindexedRows`). It appends each row to a segment, and the write-back thread selects the last row of each key.
  When the first such batch is in the store, the table takes a new id, which abandons its cached rows. The first read after a promotion indexes the unwritten rows, 8 MiB per batch at most, and waits for no thread.
  A table with a TTL in over an eighth of its changes stays indexed, because the writer would have to read each replaced row for its deadline.
- **The rows of an iteration's calls are prefetched** before the first is evaluated, for writes too, whose rows are then near when they commit. Eviction prefetches a segment's slots.

A secondary's unwritten rows no longer coalesce in memory, which takes about 95 MB more of the production shape's 800 MB (estimated). It no longer keeps hot rows, which
[cost 0.7 points of hits and gained 3 in a new primary's first 10 s](cache-admission.md).

## What failed

- **A timer for the queue.** `SmallCallersTest`, in which a timer costs 1 ms, missed its median latency (1.08 s against 1). Syncs and the node's tick now start the steps.
- **Wrong guess: batching worsens the gets' p99.** A prototype with one timer per partition once had 93 ms against 19. Without any batching, the gets' p99 is also twice the puts'
  whenever a loop saturates for a second (74 against 34 ms, and 117 against 53): gets and writes take equal turns there, and gets are three quarters of the calls.
