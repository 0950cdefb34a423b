# A review of the speed changes since 974cac74

A model that wrote none of this code read it for lost data, two holders, wrong expiries, stale reads, feed gaps and leaks. It found no such fault in the product.

## Findings

| Finding | Outcome |
| --- | --- |
| `RandomizedStateTest` compared a batch's reply only by its kind, so it did not check which leases got a new period | It now requires a renewal in the request's own record. A primary that ignores revocations in that reply fails all 40 seeds |
| That test failed 5 of 1,200 seeds for a grant to a due lease. The reference model asserted it while it only tried a refused release on an earlier state | It asserts that for records alone. A primary that keeps due waiters fails the same 30 of 40 seeds as before |
| 974cac74 has feature level 3, but cannot decode the record of a transaction across partitions. Found by reading | A [known issue](../docs/known-issues.md). Only another feature level would exclude it, and no release has level 3 |

A batch's reply can state a period for a lease that its record did not renew: one whose id the request guessed before the grant. That is safe, because the grant then follows the request's send.

## What was read

| Combination | Why it holds |
| --- | --- |
| Deferred records with promotion, checkpoints and ages | The end of the role applies them. A checkpoint and a sample's limit use the applied index, and lost records are judged by the commit index |
| Deferred holds with digests, snapshots and shared locks | Every view follows a write-back, which enters them with their own index. Shared grants are never deferred |
| Unindexed rows with promotion and eviction | Batches complete in order, so a row can be evicted only after every older row of its key has left the search |
| Commit notices after a change of role | A closed stream sends none, and a secondary limits one to what its link and round have matched |
| Shared connections with R8 | An append on another connection closes the older one in both directions, and a link never uses a connection twice |
| Reused node ids | Grant queries, links and clients' clock samples name an incarnation. A removed store is refused by its id |
| Variable-length integers | The wide read needs nine bytes within the limit, and anything else takes the former loop. The wide write stays within the ten bytes that it reserves |
| Sliced archiving | The list of logs only grows at its end, and no other job runs between slices |

Not read: the coordinator and participant of transactions, their backups, placement by bytes, channels without a handshake, and the gateway's socket threads.

## A campaign with wider windows

The simulator's rates seldom reach these limits, so 600 seeds from 19700000 ran on 1f17a7d7 with changed constants. None failed.

| Constant | Product | Campaign |
| --- | --- | --- |
| `ApplyQueue.DELAY_NANOS` | 20 ms | 400 ms |
| `CommitNoticeQueue.MIN_BUSY_TICKS` | 8 | 0 |
| `DeferredHolds`: capacity, delay | 8 to 2,048, 250 ms | 2 to 4, 5 s |
| `StoreWriter.MAX_PARTITION_DIRTY_BYTES` | 8 MiB | 8 KiB |
| `Replicas.REPLICAS_PER_TICK` | 96 | 1 |
