# Write-back spread over the checkpoint

## Problem

A checkpoint wrote all dirty rows at 32 MB/s: about 5 s of heavy work every 20 s in the production shape, and nothing in between. The [store benchmark](state-store-engines.md) wants
one partition at a time and a long coalescing period: it stores 0.47 rows per write at 5 s and 0.36 at 30 s.

## Decision

Checkpoints follow each other without a gap. Each tick computes how far the running one is due, as the larger of elapsed time over `checkpoint_interval` and new log over `checkpoint_bytes`, and that
fraction of its partitions is written. So every partition is written once per period at its own phase, and a burst of writes shortens the period by itself. When retention waits, the fraction is 1.

This replaced a timer and a byte rate in the writer. A fixed rate was rejected because it is either a burst or too slow, depending on the load.

The price is replay: the log is released up to a checkpoint's *start*, so a crash just before its flush replays two periods instead of about one and a quarter.

## Deadlines of overwritten rows

A put does not read the row that it replaces, so the old row's entry in the deadline index stayed until its deadline. 100,000 keys with a TTL of a year grew from 11 to 187 MB in 30 overwrites.

| Option | Verdict |
| --- | --- |
| Load the row before each put | Makes every put of an uncached key wait for the disk |
| A second row per key that holds its deadline | Doubles the writes of TTL keys, and still needs a lookup |
| Sweep the index ahead of time | Work in proportion to all TTL keys, for ever |
| **The writer reads the old deadline, if the store's index says that there is one** | Chosen. Partitions without TTL keys skip even that question |
