# Claiming the next job

A dispatcher built from scan, acquire, get and transaction took 16 calls per job, because all workers raced for the same keys.

## Finding the key

| Option | Verdict |
| --- | --- |
| Scan the store for each claim | Not built. It passes over every locked key and every tombstone, and forces a write-back per claim |
| A stored index of unlocked keys | Not built. It needs declared queues and a new stored format, and costs every replica |
| Up to 1,024 candidates per prefix in the primary's memory | Chosen. Effects keep the set complete below a boundary key, and the store is read only from that boundary. A partition without claims pays one emptiness check per effect |

A waiting claim is a write that the primary holds, so a new job answers exactly one. A notification followed by a claim would take a third call, and lose
the wake-up with its worker. A poll lasts a fifth of the lease period at most, because the holder counts its lease from the poll's first send.

The record stores only the grant, as for any acquisition. A retry finds the key through the lease and reads its present value, so retry records stay small.

## Scans per node

The request lists the node's partitions with a start key each, and the reply has a page for each, up to 1 MiB. Merging on the node was rejected: with large values
it would read a row from every partition to return one. A scan thread takes up to 32 small pages per turn.

## Mistakes

An increment's result first counted as the default result, which is not stored, so its retry had no value. The HTTP test missed that, because its
transaction also deleted a key. The simulator's new workload found it in 2 of the first 100 seeds.

## Figures

`tools/bench/JobCalls.java` against `tenure dev --partitions 4096`: three nodes, three managers and the client on one 8-core VM, no TLS, no warm-up, one run.
The gateway's pass ran second, over the first pass's deleted keys. Each cell has the median in ms, direct / through a gateway. Deletes ran once.

| Call | Java | HTTP | Command |
| --- | --- | --- | --- |
| Claim among 1,000 jobs, the first calls | 2.1 / 3.2 | 5.7 / 5.4 | 558 / 678 |
| Claim after 70,000 finished and 20,000 locked jobs | 0.65 / 0.77 | 2.3 / 2.7 | 580 / 591 |
| Claim of 1 MiB | 15.6 / 15.6 | 15.4 / 15.6 | 546 / 638 |
| Increment | 0.67 / 0.76 | 1.7 / 1.9 | 578 / 535 |
| First 100 of 1,000 keys without a hash tag | 62 / 86 | | |
| First 100 of 100,000 | 88 / 172 | | |
| Last 100 of 1,000 | 50 / 129 | 66 / 130 | 702 / 1,173 |
| Last 100 of 100,000 | 138 / 167 | 178 / 168 | 955 / 769 |
| Delete 1,000 keys by prefix | 118 / 151 | 218 / 274 | 723 / 855 |
| Delete 100,000 | 2,650 / 2,183 | 3,319 / 4,003 | 2,842 / 2,822 |

200 workers claimed and finished 18,500 jobs/s from one queue, and 17,200 through the gateway.

Fewer calls did not make a scan fast. A node still opens a view and an iterator for each of its 1,365 partitions, which is the likely cost; it was not profiled.
