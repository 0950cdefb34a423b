# The remaining calls of Java in Python and Go

**Problem.** A Python or Go program needed plain HTTP for leases, listings and application cursors, and had no batch at all: 200,000 puts at 1.4 ms would take 280 s.
Lock sets, shared locks, permits, lock groups, reads and conditions in transactions, bounds, TTLs and attempts were already in both.

## Batch gets

The server cannot know a value's size before it arrives, and 1,000 keys can be 1 GiB.

| Option | Result |
| --- | --- |
| Java's `getAll` on the server | Not built: it keeps every value, so one request could fill the heap |
| All gets at once, dropping what exceeds the response | Not built: a batch of large values would be read once per response |
| Rounds of 8, 128 and the rest, limited by the largest value so far | Chosen. A response ends at 8 MiB and states `read_count`. 10 keys take two rounds |

## Batch writes

A request id for each key would put 1,000 entries per request into the tables of ids, for 90 s. Instead a request is one transaction for each partition and 128 keys, whose id is the request's plus the transaction's index.
The body decides the transactions, so a retry on any server completes a partial batch and repeats nothing. Every operation and permission is checked first, since a permanent refusal of one part would otherwise be retried as an unknown outcome.
10,000 puts took 165 to 193 ms, less than Java's `putAll` (216 to 364 ms), which sends each key alone.

The clients report no failure per key, as Java's `BatchException` does. Puts and deletes can be repeated.

## A lock under a lease

A lock with its own lease expires if its grant is never returned. Under a renewed lease it would stay held for good.

| Option | Result |
| --- | --- |
| Look the lock up, and release a grant of this lease | Rejected: it can free another thread's grant that is in flight, and a delayed request can arrive after the lookup |
| Give the lease up after an unknown outcome | Chosen. It needs an outage of the call timeout, which most leases do not survive anyway |

A canceled Go context is too common for that, so the acquisition ends in the background and releases a late grant. Its requests wait at most 1 s, to leave the queue soon.
The server refuses a lease that already holds or waits for the lock at once, with the same code as the end of a wait. So the clients repeat after 100 ms until the wait ends, which also covers an acquisition right after a cancellation.

## Acknowledging with application cursors

`consume_feed` acknowledges a batch when the loop continues. With application cursors that would lose changes: a transaction that aborts for one shard's token also drops the other shards' changes, and the loop continues.
So `consume_exactly_once` needs an explicit `acknowledge()`, and joins again without it.

## Times

All on two cores of a busy machine, shared with the cluster; three alternating runs, in ms. [The manual](../docs/python-and-go.md#cost) has every call.

| Change | Before | After |
| --- | --- | --- |
| Go reads a response into a buffer of its length: get of 1 MiB | 6.7, 5.4, 5.5 | 4.3, 3.7, 2.7 |
| Python no longer copies a value: get of 1 MiB | 6.4, 5.5, 4.8 | 3.3, 3.8, 1.5 |
| Python fills a `Change` without its constructor: CPU of a snapshot of 200,000 keys | 2,124, 2,130, 1,847 | 1,137, 1,239, 1,068 |

Three gaps that were reported for 0.2.0 had already shrunk. A Python get took 0.4 to 0.8 ms against Java's 0.3, not 1.8. Go's get of 1 MiB took 5.4 to 6.7 ms, not 24.
At 4,096 partitions Python scanned 200,000 keys in 11.2 s on cold nodes and then in 5.1 and 5.6 s, against 2.5 s in one run of Java, not 28 s against 2.2.

Not changed:

- Scans and lock listings are 2 and 8 times slower than Java's, equally in both languages, so the time is the server's. Each page is a new merge of all partitions, and a page of locks has only 1,000.
- Python takes 2 to 4 times as long as Go to grant and release. It starts two threads for each hold, which is the likely cause. One scheduler for all would touch the deadline's guarantee, fork and signals.
- A Python get takes 0.2 ms of CPU. A parser of our own instead of `http.client` was not tried.

## A wrong test

The first failover fixture killed a primary and cut off the first of a client's two endpoints. When the primary was the second, the client had none left, and rightly lost its lease. The fixture now moves that endpoint to a live node.
