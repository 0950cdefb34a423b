# Measuring in the production shape

The headline figures of release 0.1.0 came from 500 MB of data, plaintext and runs of 25 s. With 10 GB and TLS no rate that was tried met the
latency limits, because compaction, the collector and cache misses only appear at that size. `bench/capacity` makes the real shape the default.

- **Servers start inside their limits.** `bench/roofline` pins the processes of `tenure dev` afterwards, and gives them a fixed heap and all of
  the machine's page cache. Here the JVM sizes itself from two CPUs and 8 GiB, as it would on such a machine.
- **A cause is the first matching condition of a second,** from samples of each thread's run time and run-queue time, four times a second.

The floors are estimates, in µs per `factory` operation on all three nodes:

| Component | Floor | Basis |
| --- | --- | --- |
| Event loops | 3.3 | Frames 1.0; three DRAM misses of 0.22; eight socket round trips of 10 per node and millisecond |
| State reads | 0.5 | 0.14 cache misses, each a `pread`, four DRAM misses and one LZ4 block |
| Compaction | 0.5 | Two rewrites of 200 B with LZ4 |
| Journal | 0.9 | One sync of 87 per node every 2 ms |
| Feed sockets | 1.9 | 4.7 kB at 0.32 per kB for loopback, and 0.4 for AES |
| Archive | 0.6 | LZ4 of 490 B |
| Write-back | 0.6 | LZ4 for the flush and the feed |

## The first comparison

[Performance](earlier-figures.md#the-production-shape) has the alternated runs of 0.1.0 and `d868a29`, which adds the safety rules R18 to R22, row segments,
whole RocksDB indexes, thread ranking and a minimum loop period.

- The total CPU per operation did not change: a median of 37.3 µs against 38.2, inside the old range.
- Garbage collection fell from 2.5 to 6.5 µs to 0.2 or 0.3, and state reads from 7.3 to 8.9 µs to 5.9 to 6.9. The loops and compaction took the difference.
- The worst runs improved, but in the third pair 0.1.0 had the lower put p99 at 25,000 per core: 62 ms against 79.
- The prototype's 9 ms was not reproduced. It also had a minimum sync interval, paced file deletion, options against deoptimization and compaction at
  `SCHED_IDLE`. Thread ranking and segment reuse have no measured gain of their own yet.

A cold start of `failover.yaml` on eight cores, where six nodes share the CPUs with the generator, collapses with both versions. In five runs each, 0.1.0 lost
185 to 1,963 leases, and `73509c9` lost 1,192 to 3,106 and mostly failed more requests. A holder now counts 88% of its period, which probably explains a part.
