# State cache

## Problem

A RocksDB put costs about 13 µs of CPU and a get about 10 µs, against a budget of about 5 µs per put
per replica for everything. The event loop may not block, data may be ten times memory, and the
primary must evaluate against records that have not committed.

## Decisions

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| Speculative state | A cache entry holds a committed and an uncommitted row. The primary copies the lease table when it starts to serve, and applies each effect to the copy with the code that replicas use | An undo log, or overlays for leases, locks and queues: each needs every rule twice |
| When to write back | As late as possible: at half of `row_cache_bytes` dirty, at 8 MiB in one partition, or at a checkpoint. A lock that is acquired and released between two write-backs never reaches the store | Every iteration: at 24 records/s per partition, each row would also cost a header row |
| Scans, snapshots, digests, TTL sweeps | Write the partition back, then open a view on the same worker. The view is exactly the applied position | Merging dirty rows into each reader: it needs a sorted dirty set on the put path, and four merges |
| Expired keys and leases | Append the expiry record before evaluating, and reply after it commits | Hiding them: a new primary's clock can be behind, so they would reappear |
| Waiters that expire with the holder | Due leases leave all queues first; then holders expire | Skipping them in the freeing record: up to 10,000 effects per lock in one record |
| TTL keys | A stored index by deadline, paged 256 keys at a time, with one cursor in memory | A heap of deadlines in memory |
| "Unchanged since" for an absent key | The cached absent row keeps its change index. After an eviction, the bound is the partition's last removal | A table of last-delete indexes by hash: the read has just cached the row, so the table would rarely be used |

A fenced delete of an absent key writes a record. Without one, an earlier holder's delayed put would
still pass its condition and land after the later holder's delete.

## Measurements

A throwaway driver called `StateMachines` as a primary, with a log that commits every 256 calls, over
RocksDB: 32 B keys, 512 B random values, Zipf 0.99, a fresh seed, 8 client ids, 4 million operations,
G1 with a 2 GiB heap. Figures are µs of CPU per operation and include the driver's request
construction. It checked result types, not values. The 32-core machine had a load average of 35 to 60,
so differences under about 20% are noise.

First version, one run each:

| Partitions | Keys | Puts | Event loop | Writer | Whole process |
| --- | --- | --- | --- | --- | --- |
| 64 | 100,000 | 0% | 0.53 | 0 | 0.62 |
| 64 | 100,000 | 100% | 2.64 | 0.24 | 3.54 |
| 4,096 | 100,000 | 100% | 5.57 | 0.23 | 6.68 |
| 64 | 3,000,000 (4 times the cache) | 100% | 3.24 | 0.83 | 12.2 |
| 64 | 3,000,000 | 30% | 2.82 | 0.20 | 11.5 |

The profile put the loop's time in pointer loads: the key lookup, the previous row's size, and the
client's session. Each row below adds one change to the row above. Event loop, puts only, 100,000
keys, three alternating runs:

| Change | 64 partitions | 4,096 partitions |
| --- | --- | --- |
| First version | 2.96, 2.73, 2.83 | 5.16, 5.39, 4.94 |
| Sizes kept in the entry, so an overwrite does not read the previous row | 1.69, 2.19, 1.88 | 4.45, 5.49, 5.06 |
| Sessions in an open-addressing map | 1.89, 1.77, 2.27 | 4.68, 4.41, 5.51 |
| `-XX:+UseTransparentHugePages` | 2.17, 2.22, 2.19 | 3.43, 3.79, 4.23 |

With 3,000,000 keys and 30% puts, RocksDB's flushes and compactions took about 30% of the process's
CPU, the workers 28%, the loop 24% and G1 14%, preload included.

## Tests

`RandomizedStateTest` passed 2,000 seeds on its first run, which could have meant that it checks
little. So 17 faults were inserted one at a time, such as unpinning rows before they are written, or
replying without waiting for the observed index. Its 40 default seeds found all 17. The rarest, a grant
to a waiter that is due, failed 2 seeds.

## Open costs

- Cached values are on the heap, so G1 copies them. Off-heap slabs were not tried.
- A scan waits for the batches that the writer has queued.

