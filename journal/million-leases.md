# A million leases

## Problem

The target is a million leases and 100,000 renewals a second, each durable and in the feed. A renewal was one call and one record, with a timer in the client and a step in a binary heap on three replicas.
Each age sample visited every lease of its partition, and each write-back encoded every renewed lease on the event loop.

## Decision

| Part | Design |
| --- | --- |
| When to renew | A renewal may happen within a window. `RenewalScheduler` puts it into a round that is already due in that window, up to 4,096 leases. A new round has a random time, so clients stay apart |
| The call | `RenewalBatcher` sends one `RenewLeases` for each partition. Calls to one node share its connection and its writes |
| The record | One record has a `lease_renew` for each lease, so the feed has them all, at one index. A lease that is named twice is renewed once: a reader identifies a change by its index, kind and lease |
| A refused lease | The reply has 0 for it. The client repeats that renewal alone, so there is one path for errors |
| Timeouts | A batch takes only renewals whose timeouts differ by a twelfth at most. That is within the 12% by which a lease outlasts its holder's deadline (R13) |
| Older nodes | The call needs feature level 3. After `UNSUPPORTED_VERSION` the client sends single renewals for a minute |
| Deadlines | [`DeadlineQueue`](lock-cycles.md): a renewal moves a lease to the end of a list |
| Write-back | The loop copies what can change, and the writer thread encodes the rows. A secondary looks up a batch's leases together, so their cache misses overlap |

| Rejected | Reason |
| --- | --- |
| Renewals that are not logged, or one record for a whole client | Every renewal is promised to be durable and in the feed, and each lease ends on its own |
| One call for a node | Its partitions commit, fail and move separately, so the slowest would delay all replies |

## Result

`bench/leases`: three nodes with two cores each, TLS, 82 partitions, 16 clients and a period of 40 s. Every node has every lock. Record ages are on, except in the last column. One run each, beside other work.

| | 100,000 locks | 1,000,000 locks | 1,000,000, before (974cac74) |
| --- | --- | --- | --- |
| Renewals/s | 10,200 | 105,800 | 105,200 |
| Locks lost | 0 | 0 | 0 |
| Heap per lock on a replica, with a name of 29 B | 584 B | 513 B | 606 B |
| The client's whole heap per lock | 843 B | 647 B | Not measured |
| Servers' CPU per renewal, with their fixed costs | 51 µs | 10.4 µs | 41.6 µs |
| Of that, the three event loops | 12.0 µs | 3.7 µs | 25.8 µs |
| The client's CPU per renewal | 2.6 µs | 1.2 µs | 35.2 µs |
| Longest wait for a loop: acquisition | 57 ms | 67 ms | 163 ms |
| Renewals | 17 ms | 32 ms | 134 ms |
| Loss of a node | 21 ms | 33 ms | 45 ms |
| Its rebuild from snapshots | 25 ms | 43 ms | 159 ms |
| Expiry of all locks | 26 ms | 28 ms | Not measured |

The rebuild of a million locks took 22 s, and 71 s before. The wait is that of `/healthz` on the two other nodes, every 20 ms.

## What is left

- The gain needs many leases in one client and partition. A client with one lease sends one call per renewal, as before.
- A larger heap is needed beyond a million locks on a node: see [the limits](../docs/limits.md#locks-and-request-ids).
- The runs had no feed readers. Each reader of `lease_renew` gets every renewal.
