# The cost of many partitions on one node

## Problem

Three nodes with 4,096 or 16,384 partitions should reach 85% of the rate that they reach with 82. At 974cac74, 16,384 partitions failed 186,161 requests at 17,500 operations/s per core.
**The target is missed.** The periodic work is now small, but a call's own work still takes nearly twice as long, and the cause appears to be cache misses.

## Periodic work

Shares of the event loop with 16,384 partitions, from one profile each on a busy machine. The loop was saturated in all of them.

| Work | Before | After | Change |
| --- | --- | --- | --- |
| The replicas' review, every 200 ms, and the primaries' maintenance, every 500 ms | 6.2%, in bursts of 9 and 8 ms | 0.5% | `SlicedScan` visits 96 replicas per tick |
| The feed's check for stale replicas, every 100 ms | 1.7 to 2.3% | 0.1% | It samples 512, and visits all only if one of those is stale |
| A pong's visit of every partition with a waiting read, and once a second of every stream | 13.8% | 5 to 6% | A pong wakes [only its waiters](peer-traffic.md), and compares 128 clocks |
| A tick for every primary that had a call | 7.1% | 3 to 6% | Only a primary whose call still waits gets one. In overload, many do |

A calm review of 16,384 replicas takes 3.4 s. A change of the map, a lost manager link, a stall, missing history or a missing member makes it 200 ms again, in ten slices.
The feed's check visits all replicas then, so that the times of R14 hold. Only what none of those announces waits for a calm review, such as the trimming of history.

## What remains

`bench/capacity --gigabytes 0.5 --warmup 55 --duration 15 --rates 20000 --set retention_bytes=1GiB` at cefb0372, on an otherwise idle machine. Two clusters ran side by side on one disk. Two runs each:

| Partitions | Put p50 / p99, ms | Get p50 / p99, ms | Failed requests, in the warm-up + afterwards | Feed lag p99, ms |
| --- | --- | --- | --- | --- |
| 82 | 2.9 / 13.8; 2.6 / 9.0 | 1.9 / 9.8; 1.7 / 7.0 | 0; 0 | 173; 161 |
| 4,096 | 15 / 197; 9.0 / 51 | 10 / 430; 6.1 / 244 | 0; 0 | 297; 184 |
| 16,384 | 21 / 79; 213 / failed | 16 / 414; 66 / failed | 406,173 + 0; 544,189 + 77,497 | 4,555; 8,847 |

So both larger clusters saturate at about 20,000 per core. With 82 partitions that happened at about 30,000 in a separate run, which makes the ratio about two thirds.

| One node's loop, ms in 15 s | 82 | 4,096 | 16,384 |
| --- | --- | --- | --- |
| Applying records | 1,019 | 2,205 | 1,998 |
| Routing and evaluating calls | 1,598 | 2,870 | 2,468 |
| Appends, syncs, acknowledgements and commit notices | 912 | 2,015 | 2,049 |
| Pongs, without the replies | 141 | 403 | 698 |
| Ticks and scans | 94 | 490 | 974 |
| The feed | 154 | 325 | 395 |

No single method stands out: every stage that touches a partition's objects has doubled, and 4,096 partitions are already as slow as 16,384. An idle replica has about 180 objects with 9 KB, so 4,096 exceed the CPU's 32 MB cache.
With 16,384, the rows also lie in 160,000 small arrays that the collector copies, and the 60 readers have a million subscriptions and take 4.7 CPUs instead of 1.8.

## A prefetch did not help

Each replica got an array of the 20 to 55 objects that a get, a write, an append or an applied record uses, and a loop read their headers first. It was switched every 200 ms within one run (the commit "Try a prefetch of each partition's objects", which the next one reverts).

| ns per event, one node, the last full 10 s | Without | With |
| --- | --- | --- |
| Get | 2,663 | 2,630 |
| Write | 7,949 | 8,498 |
| Append on a secondary | 2,913 | 3,242 |
| Applying on a secondary | 6,038 | 6,591 |

In a microbenchmark, the same loop cut a chain of 20 dependent misses from 2,108 to 889 ns. Presumably the real code's misses already overlap, and many are in an object's later cache lines or in arrays.
I also suspected ZGC's barriers, but a collection starts only every 9 to 20 s.

## Next

1. Fewer objects per partition on the paths of a write. Many are empty collections that are read only to find them empty.
2. Secondaries that apply a partition's records several at a time. Their delay of 20 ms collects one record when a partition has seven writes a second.
3. Dirty rows in segments that partitions share.
