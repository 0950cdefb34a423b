# The loop's allocations and cache misses

## Problem

At 30,000 operations/s per core only the renewals missed the limit of 10 ms, lock cycles ran at 0.8 of Valkey's rate, and 4,096 partitions at two thirds of the rate of 82.
New profiles of 9adb162a were as flat as the earlier ones. Two costs are spread over all of their frames:

- **Allocation sets the p99.** A `cpuid` takes 6.75 µs on these virtual machines, and ZGC makes the loop run one for each compiled method after [each change of phase](loop-tail.md#what-a-collection-costs). So a stall of 5 to 6 ms is about 800 methods.
  No option shortens it, and its frequency follows the allocation rate. In overload, a call allocated 2.2 KB on the loop, and 0.7 KB on the write-back's and the feed's threads.
- **A backlog is evaluated from memory, not from the CPU's cache.** With 16,384 lock operations in flight, a call's objects are evicted between its arrival, its evaluation and its commit. Frames that only wait for such a load had a third of the samples.

## Changes

| Change | Its own effect |
| --- | --- |
| **Fewer objects.** The readers of frames and of applied records are reused. A record remembers where its effects start. Conditions and deletions view a row instead of copying its value. Unsynced records are in a ring. A feed frame is compressed into its encoder's buffer | A node allocated 1,203 MB instead of 1,389 in 15 s at 17,500 per core, or 13% less. One run each |
| **Grants are prefetched** (`GrantPrefetcher`). Behind a backlog, acquisitions and releases are announced 24 at a time when their turn nears, instead of at their arrival | The loops' CPU per lock operation fell by 5.5% in one run, which is within the noise below |
| **A primary applies its own lock records without decoding them.** It has applied their effects already, and still has their cause | Not measured alone. That decoding and its prefetch had about 3% of the samples |
| **A feed frame is copied to native memory once** (`DirectFrameCache`). Netty's TLS handler had copied it for each of the 60 readers | Array copies fell from 7.4% of the sockets' thread to 1.1%, and its CPU from 3.9 to 3.5 µs per operation. One run each |
| **With 1,024 logs or more, secondaries apply after 200 ms** instead of 20 | With 4,095 partitions, a new node spent 682 ms applying and an old one beside it 1,018, while their loops took 11,795 and 11,375 in all. That is 3% of a loop. One run |
| **A round of renewals has an eighth of the partitions,** once a client has 128 leases | See below |

## Why renewals had the worst p99

A client with 1,500 leases renewed about 200 at a time, which took a call for nearly each of the 82 partitions. The client and the nodes handled that burst in series, and all of its leases waited for it.
Rounds that hold fewer leases would need more calls. Rounds by partition need the same number, in bursts of an eighth of the size. The leases of a lock group still share a round.

At 17,500 per core on a busy machine, a renewal's median was 1.4 ms above a put's before (6.08 against 4.70), and 0.06 ms after (5.28 against 5.22). One run each.

## Together

fd10c845 against these changes, alternating on an otherwise idle machine. The candidate still announced gets and puts late too. The host took CPU time in the second round, and in the candidate's second run of `factory`.

| Case | Before | After | Valkey |
| --- | --- | --- | --- |
| Lock cycles, thousands per second | 146, 167, 187 | **246, 210, 310** | 266, 212, 255 |
| The servers' µs per lock operation | 10.2, 11.2, 10.5 | 8.1, 9.3, 6.4 | |
| Puts | 333, 236, 318 | 317, 251, 301 | 213, 183, 239 |
| 70% gets, 30% puts | 549, 614, 511 | 595, 485, 708 | 566, 482, 629 |
| `factory` at 32,500 per core, 0.5 GB, 40 s: put p99, ms | 15.7, 11.5 | 9.8, 15.3 | |
| Renewal p50 / p99, ms | 4.2 / 12.7, 4.3 / 27 | 2.8 / 8.3, 4.1 / 16.8 | |
| The loops' µs per operation | 13.8, 13.4 | 13.7, 13.4 | |

**Lock cycles are now at 0.92 to 1.22 of Valkey's rate. Puts, the mix and the loop's cost in `factory` show no gain,** and neither 40,000 per core, twice Valkey's rate, nor 85% with many partitions is reached.

## What failed

- **Announcing gets and puts late too.** The mix took 9% more of the loops' CPU with it, in one run. The commit "Cut the loop's allocations and cache misses per call" has it, and the next one limits it to locks.
- **Comparing builds on a busy machine.** Two nodes of one build in one cluster differed by 13% in their samples. Two clusters of one build, on the same CPUs and loaded in alternating seconds, differed by 14% in CPU per operation.
  That method gave these changes 11% less CPU per lock operation, and 9% without the prefetch.
- **Wrong guess: a quarter less allocation.** That estimate came from a profile in overload. At a rate that the node serves, appends, acknowledgements and Netty's buffers have a larger share.
- **Wrong guess: the node's clock takes 11% of the loop.** Its callers differed from run to run, so the profiler probably attributes a compiled method's out-of-line code to the last frame that was inlined. Elsewhere it has 1.3 to 3.5%.

## Not built

| Option | Why |
| --- | --- |
| One append frame and one acknowledgement frame per peer | It would save the headers and a few clock readings, an estimated 3 to 4% of the loop. The rest of that path is the first touch of each partition's objects, which would remain |
| Collections at the same instant on all nodes | Their stalls would overlap, and a third as many calls would meet one. No interface starts a minor collection at a given time |
| Secondaries' work on the second CPU | It is a quarter of the loop in lock cycles, but it shares the log, the request table and the memory accounts with the loop |

The next term for the p99 is still the collector. A fifth of the remaining allocation is the records' own bytes, and no other site is much over 5%. One collection in three was a major one while the row cache filled.
