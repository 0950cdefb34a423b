# Lock cycles

## Problem

Lock cycles ran at 0.6 to 0.75 of Valkey's rate, with saturated event loops. A profile of a node's loop showed that a hold of a few milliseconds cost as much as one of a day:

| Work | Share of the loop |
| --- | --- |
| Applying on secondaries | 30.5%: lease table 14.9, request ids 5.6, decoding effects 1.8 |
| Evaluation | 25% |
| Commit on the primary | 16.8% |
| Across these: lookups of rows | 11% |
| Across these: reading varints | 8.5% |

In the client, each hold scheduled and cancelled timers (5% of its loop), and registered itself in hash maps (8%) and with several futures (6%).

## Decision

The log and the feed are unchanged: a cycle is still two durable records.

| Change | Why it is safe |
| --- | --- |
| A secondary keeps a grant's encoded effects in `DeferredHolds` for 250 to 500 ms. A release in that time removes them, and no row is ever built | Nothing reads a secondary's table. Any other effect on the lease, a write-back, a snapshot and a promotion enter the grant first. At most 2,048 wait in a partition, and they are charged like rows |
| `DeadlineQueue` replaces the binary heap. Leases of one period are a linked list in log order, and the heap orders only the lists | An age sample lowers earlier records' deadlines by at least as much as later ones', so it reorders no list. It now costs one step per list instead of one per lease |
| The request table reads no clock per record, and keeps the commonest results as flags beside the index | Their stored form is the same |
| A primary loads the rows of a committed batch before it applies them, and indexes pending request ids only when a retry asks | The same work in another order |
| The client's leases share [rounds](million-leases.md) instead of having timers. An acquisition that does not wait registers no listener for `close` | Such an acquisition ends at its reply, and `close` waits for calls in flight |

**Cost.** A secondary no longer checks that a short hold's lock was free; its primary still does. Its counts of locks and leases omit the deferred ones.

## Result

Three nodes with two cores each, 64 partitions, no TLS, 16,384 operations in flight from eight cores. One run of 10 s each after 20 s, under a profiler and beside other work.

| Build | Cycles/s | Nodes' loops, µs per cycle | Nodes in all | Client's loops |
| --- | --- | --- | --- | --- |
| Before | 122,000 | 23.3 | 31.2 | 18.0 |
| With these changes | 165,000 | 17.2 | 23.9 | 13.1 |
| Also with batched applying on secondaries and the other changes of that day | 202,000 | 13.1 | 18.9 | 10.9 |

In the second row the secondaries' lease table is 3.3% of the loop, and their request ids 2.6%. The changes were not measured one by one.

**Tenure is still behind Valkey: 0.83 of its rate, from 0.60.** These are three alternating trials on an idle AMD EPYC virtual machine, in thousands of cycles per second:

```sh
bench-peers/compare --peers PEERS --cores 0-23 --output results --systems tenure,valkey --cases locks --warmup-seconds 8 --seconds 10
```

| System | Trials | Servers' µs per cycle |
| --- | --- | --- |
| Tenure 974cac74 | 118, 175, 152 | 22 to 35 |
| Tenure db356f13 | 182, 224, 208 | 19 to 23 |
| Valkey 9.1.0 | 273, 239, 252 | 17 to 19 |

## What is left

The last profile is flat: evaluation 31%, secondaries 25%, commit 17%. No single frame has more than 4%, and the generator uses 6.3 of its 8 cores.
Twice the rate would need fewer records or messages per cycle, such as one record for the grants of many callers.

## Two nodes on each server

Lock cycles leave a server's second CPU 70% idle, whereas Valkey runs three processes there. Two nodes in one process share their compiled code, which two processes had not.
One trial each, in this order, on a virtual machine whose host took about 0.4 of its CPUs, in thousands per second:

```sh
bench-peers/compare --peers PEERS --cores 0-23 --output results --cases put,mixed,locks --warmup-seconds 9 --seconds 7 --repeats 1
```

| System | Puts | 70% gets, 30% puts | Lock cycles | Busy cores in those cases |
| --- | --- | --- | --- | --- |
| Tenure, one node per server | 216 | 589 | 160 | 3.6, 4.1, 3.8 |
| Valkey 9.1.0 | 207 | 519 | 203 | 3.3, 3.2, 4.2 |
| Tenure with `--nodes-per-server 2` | 195 | 656 | 263 | 3.7, 5.1, 5.5 |

**With the default of one node, lock cycles are still at 0.79 of Valkey's, and with two at 1.29.** No case reaches twice Valkey's rate. Neither system saturates its CPUs with puts; the one disk of all three servers is the suspect.
One node per two cores stays the advice, because six nodes had served `factory` more slowly, though in separate processes.
