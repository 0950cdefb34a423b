# The load generator

The generator has to offer a million operations/s, measure without coordinated omission, and check the answers at a
scale where a full history is too large. All figures here come from one 32-core machine that other builds and tests
kept at a load average of 25 to 70. They show that the generator works, not how fast Tenure is.

## Checking the feed in bounded memory

Chained hashes show that readers agree, but all of them could miss the same change. Three ways to compare them with the
acknowledged writes were considered; only the last was built.

| Option | Verdict |
| --- | --- |
| A set or bitmap of write ids | Names the missing write, but grows with the run, and deletes and grants carry no id |
| One sum of hashes | A single write with an unknown outcome voids it |
| A count and a sum in each of 3,072 buckets | 48 KiB per reader; shards' digests add up. An unknown outcome weakens only its bucket, to a range of counts |

Puts are bucketed by blocks of 256 write ids, because unknown outcomes cluster in time. The digest cannot name the
missing write; a recorded history can. Hash chains cover only the run's own keys and locks, so other traffic and the
expiring locks of a killed run cause no false violation. Renewals name no lock, so only the history's digests cover them.

`BenchmarkTest` runs the whole generator against an in-memory store with 15 wrong behaviors, each of which is caught,
and two legal ones (overload and unknown outcomes), which are not reported.

## Workload decisions

- A compare-and-set reads its key first, and that read is one of the gets. Using a remembered version would make most
  attempts on cold keys fail without a write, which understates the load.
- A vanished holder gets a successor that queues for its lock, and then writes with its old token. Otherwise nothing
  would observe expiry or fencing. The cost is up to one lease period at the end of a run.
- Job cycles and lease workers are blocking code on virtual threads. Latency is recorded in the completion callback, so
  waking the thread is not part of it. Background operations use callbacks only.
- Shards synchronize through the store. A start time alone cannot work: the preload's length is unknown, and readers
  must not stop before the other shards' last write.
- JSON-like values with 24 random bytes per object compressed 2.16:1 with LZ4 in 32 KiB blocks; they now have 30, and a
  test keeps the ratio within 7% of 2.

## Capacity

`GeneratorCapacity bench/workloads/generator-capacity.yaml` offers 1,200,000 operations/s with all key checks on. The
in-memory store runs on the generator's threads, so its cost is included; the client library's is not. ZGC, 8 GiB heap.

| Configuration | Operations/s | Lateness p50 | Lateness p99 | Cores |
| --- | --- | --- | --- | --- |
| 150,000 arrivals/s per thread, two runs (the second with a profiler) | 1.20 M | 627 and 0.9 ms | 1,458 and 101 ms | 7.2 and 6.9 |
| 75,000 per thread and a pre-touched heap, three runs | 1.20 M | 0.08 to 0.12 ms | 5 to 33 ms | 7.0 to 7.8 |

The first guess, 150,000 per thread, left no headroom at 6 µs per operation. The two changes were not measured
separately. The store's hash maps and copies were over a third of the profile.

## Garbage collector

A pause of the generator is reported as the cluster's latency. Three alternating pairs of `factory` at scale 0.05, 14 s each:

| Collector | Total pause | Longest pause | Generator cores | get p99 |
| --- | --- | --- | --- | --- |
| G1, 10 ms goal | 707 to 911 ms | 54 to 89 ms | 3.0 to 3.1 | 44 to 76 ms |
| ZGC | 1.2 ms | 0.8 ms at most | 3.3 to 3.9 | 19 to 436 ms |

Latency varied too much at that machine load to favor either. `./tenure bench` uses ZGC for its pauses. Most of those
cores went to the 60 reader threads (1.2) and the client's event loops (1.3). Readers and request clients share those
loops, so feed decoding can delay a reply; that effect has not been measured.

## A monitor in the write ledger

In a comparison at 78eea72b, lock cycles had halved for Tenure and for Valkey alike, to 85,000 to 100,000 per second. The check of grants had added two entries of one monitor
to each cycle, from thousands of virtual threads. Against a store that answers at once, on seven busy cores, the generator reached 191,000 cycles/s, and 500,000 with
the ledger in 64 stripes (one run each).
