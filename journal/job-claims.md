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
it would read a row from every partition to return one. A scan thread takes up to 64 small pages per turn.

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

## Why a scan of 4,096 partitions stays slow

Fewer calls did not make a scan fast. A node still opens a view and an iterator for each of its 1,365 partitions, and each passed four times between threads.
The guess was that those wake-ups dominate. So `CoalescingWorker` passes a turn's partitions together, a turn has 64 instead of 32, and a scan for at most
a sixteenth as many rows as there are partitions reads two from each instead of four. The three changes were measured only together.

Both versions ran at the same time on a 32-core machine with a load average near 90, in three rounds of 40 scans for 100 rows, over 1,000 and 100,000 keys.
The table has the CPU time per scan in ms, summed over three nodes, with their idle work:

| Threads | Before | After |
| --- | --- | --- |
| Event loops | 297, 201, 199 | 211, 152, 130 |
| Scan threads | 299, 194, 207 | 222, 271, 255 |

The loops do about 30% less, but the latency did not measurably change, so the guess was wrong. In a profile, a scan thread spends half of its time in RocksDB,
with no single hot function. It also pays for a seek in a partition that has no matching key.

A second profile showed a node at 0.8 cores: the scan thread with 45% of the samples, the loop with 29% and the thread that opens views with 9%, each waiting for the others. They now
work on three batches of 32 partitions in a pipeline, and the views between two writes share a RocksDB snapshot and an iterator. Decompression fell from 5.2% to 1.6% of the samples. The two changes were timed only together.

Both versions ran in four alternating rounds of 30 scans for 100 rows, each with three nodes and the client on the same six busy CPUs, without TLS. Medians in ms; the first round is cold.

| Scan | Before | After |
| --- | --- | --- |
| First 100 of 1,000 keys | 124, 52, 48, 66 | 56, 36, 30, 37 |
| Last 100 of 1,000 | 78, 61, 46, 65 | 49, 34, 28, 38 |
| First 100 of 100,000 | 53, 72, 56, 83 | 49, 37, 37, 43 |
| Last 100 of 100,000 | 77, 60, 65, 87 | 50, 42, 47, 51 |

About 30 µs of CPU per partition remain. Only an index that is ordered by key across a node's partitions would remove them. It was not built, because every write would pay for it.

Scans have no cursor: a page continues from `next_start_after`, which is one key.

## Python and Go

The same program, with the conformance adapters as its last arguments, on 4,096 partitions without a gateway. The machine was idle, and the commit 1c118828.
Medians in ms of one run. The adapters' times include a pipe and hexadecimal values, and the command's the start of a JVM.

| Call | Java | HTTP | Go | Python | Command |
| --- | --- | --- | --- | --- | --- |
| Last 100, 1,000 keys | 22 | 42 | 35 | 30 | 911 |
| Delete prefix, 1,000 keys | 92 | 102 | 120 | 76 | 784 |
| Claim, 1,000 jobs of 100 B | 2.2 | 4.8 | 3.4 | 4.2 | 1,055 |
| Last 100, 100,000 keys | 34 | 49 | 47 | 50 | 1,113 |
| Delete prefix, 100,000 keys | 2,495 | 3,821 | 3,048 | 3,281 | 3,920 |
| Claim, 100,000 jobs of 100 B | 1.2 | 3.3 | 2.3 | 3.8 | 1,181 |
| Claim, 900 jobs of 1 MiB | 16 | 18 | 36 | 33 | 1,175 |
| Increment | 1.2 | 2.7 | 2.1 | 2.5 | 678 |

Neither client adds much to the HTTP call, except at 1 MiB, where the share of the hexadecimal encoding was not measured.
The worst gap was that they had no limit, end key, reverse order or delete by prefix: the last 100 keys
took a listing of all. They now have these.

A lock wait over HTTP rejoined the queue every 30 s, because an idempotency key lasts 60 s. One long request would not notice a frozen server, and a second
acquisition under the same lease is refused. So `keep_queued` and `wait_id` continue one wait in requests of half a lease period.
