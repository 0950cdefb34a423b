# Admission to the row cache

## Problem

About an eighth of the gets of the production shape miss the row cache. [Simulated policies](state-store-engines.md) promised 85.1% hits for a clock over the primary's rows and 87.3% for W-TinyLFU.
A miss also took two thread switches, even when the page cache had the row.

## Design

Rows live in [segments](row-segments.md), so the policy moves segments, not rows. Loaded and written rows pass through a window of a tenth of the capacity. A row that leaves it is copied to the main queue,
a clock, only if a count-min sketch has seen its key twice lately. A hit changes only the use count in the row itself. The sketch is updated when a segment is evicted, so a get never touches it.

The admission threshold is a constant. Textbook W-TinyLFU compares with the victim's frequency, but here the victim is a whole segment.

A miss first asks the store without blocking, on the event loop, and goes to a reader thread only if that has no answer.

## Measurements

A driver called the `RowTable`s of one node at a tenth of the production shape: 1.8 million keys, Zipf 0.99, 80 MiB, 82 partitions of which a third are read, write-back spread over 30 s. After 600 simulated seconds
another sixth became primaries. One run each, with a fresh seed; repeated runs differed by 0.1 points in the first column and 0.6 in the others.

| Hit rate, % | Steady | New primaries, first 10 s | Next 50 s |
| --- | --- | --- | --- |
| One clock (before) | 87.4 | 65.8 | 72.1 |
| Window and main queue, admitting every row | 87.9 | 63.7 | 72.3 |
| **With the sketch; a secondary keeps rows that were overwritten twice** | **88.4** | **64.4** | **68.4** |
| A secondary keeps rows that were overwritten once | 88.1 | 66.6 | 70.1 |
| A secondary keeps nothing | 89.1 | 61.5 | 68.0 |
| A threshold of three uses, overwritten once | 87.6 | 66.4 | 68.1 |
| Half of the memory: before; chosen | 82.3; 83.7 | 62.8; 62.1 | 66.8; 66.4 |

The gain is 8% of the misses, half of what the simulation promised, and a new primary warms up more slowly because each row must miss twice. The sketch stays because one pass over cold keys, such as a
TTL sweep, no longer empties the cache: `RowCacheTest.rowsThatAreReadOnceDoNotDisplaceFrequentOnes`.

## Wrong guess

The sketch was first sized by bytes, for rows of 512 B. With rows of 64 B it saturated and admitted everything. It now follows the number of cached rows.
