# Thread scheduling

## Problem

With 10 GB and TLS on two CPUs, release 0.1.0 met the latency limit at no rate. At 105,000 operations/s the median second's p99 was 19 ms while
ZGC and a compaction both ran, and 5 ms while neither did. The worst loop spent 35% of such a second in the run queue. `CpuReservation` kept the other
threads off one CPU, but lifted that exactly when they were busy, and gave all threads the same priority.

## What a prototype showed

One run each, on a busy host. It assumed two CPUs.

| Attempt | Result |
| --- | --- |
| Loop pinned; compaction and write-back at `SCHED_IDLE`; ZGC and C2 at nice 10; archive and feed at nice 5 | Put p99 49 to 12 ms; the loop's run-queue time 27% to 3% |
| `SCHED_IDLE` without pinning | Median p99 12.4 ms against 8.2 |
| ZGC at `SCHED_IDLE` | Allocation stalls of up to 1,036 ms |
| The archive at `SCHED_IDLE` | A node stalled and was evicted, and the feed never caught up |
| Time slices of 50 ms | Put p99 23.6 ms against 16.4 |
| A worker that the pinned loop started late | It inherited the loop's CPU: put p99 261 ms once |

## Decision

- **No `SCHED_IDLE`.** Without a privilege a thread cannot leave it, and beside a busy process it gets 0.3% of a CPU. Nice 5 and 10 keep 25% and 10%.
  A compaction that falls behind all the same makes RocksDB slow the write-back, whose backlog already refuses writes.
- **What must be reversible uses affinity.** A busy loop is pinned on two to four CPUs. A thread that starves on the others may share the loop's CPU for 2 s.
- **The pin is checked, not configured.** If the loop waits for longer than the node's own threads explain, it is released for 10 s, and then tries a random CPU.
  Three nodes on the same two CPUs, without `CAP_SYS_NICE`, got their nice values and ran unpinned in 11 of 12 samples.
- Threads are ranked by name, because RocksDB and the JVM create their own. Linux keeps 15 characters, so a worker's name now precedes the node's.
- `availableProcessors()` counts the calling thread's CPUs. A pinned loop would have stopped offloading the feed's sockets.

## Measurements

The production shape on a shared machine with a load average near 50, where an operation cost about twice its usual CPU. A temporary switch changed
the policy every 5 s within one run. Figures are medians of 15 single seconds.

| Rate per core | Policy | p99 of all operations, ms | Worst loop's run-queue fraction |
| --- | --- | --- | --- |
| 13,000, saturated, before the array cache | `CpuReservation` | 43 | 0.19 |
| | This | 30 | 0.27 |
| | This, with loop pacing | 36 | 0.31 |
| | The same with nice 10 and 19 | 31 | 0.18 |
| 8,000, with no compaction | `CpuReservation` | 9.4 | 0.06 |
| | This | 9.5 | 0.04 |

These differences are within the noise, so the evidence for a gain is the prototype's. At saturation the policy does little: many threads starve, so they all share the loop's CPU. In that run a cold node fell behind under `CpuReservation`,
was evicted, and needed 14 s to recover, mostly under this policy. Nice 10 and 19 may protect the loop better, but leave a compaction 1.5% beside a busy process.
Four and eight CPUs and a CPU quota were not measured.

## Waits for the scheduler's tick

With the loop pinned, the journal's thread shares the other CPU with all background work. Linux's scheduler lets it preempt that work only if it has
not had more than its share. Otherwise it waits for the next tick, which is 4 ms here. In a separate test, a thread that woke for 30 µs at a time spent 8% of
its time in such waits beside three busy threads at nice 10, and 0.9% beside three at nice 19. `SCHED_IDLE` gave 6%. These are single seconds on a busy machine.

A temporary switch then changed the policy every 4 s, in the production shape on an idle machine. Figures are of one run per rate, with about 20 and 12 seconds per cell.

| Journal and readers run on | Nice of JVM, low and lowest threads | Put p99 at 25,000 per core, ms: median second, third quartile | Median at 36,000 |
| --- | --- | --- | --- |
| The other CPU | 5, 10, 18 | 7.6, 12 | 27 |
| | 13, 16, 19 | 7.2, 9 | 17 |
| The loop's CPU | 5, 10, 18 | 10.4, 12 | 20 |
| | 13, 16, 19 | 10.2, 12 | 18 |
| Both | 5, 10, 18 | 12.4, 16 | 25 |
| | 13, 16, 19 | 10.0, 12 | 40 |

- **A wrong guess:** that the journal belongs on the loop's CPU. On a busy machine with the data in memory, that cut its waits from 8.6% of the time to 0.3%. On the idle
  machine those waits were under 1%, and the loop had no time to give.
- Lighter background threads help a little, so they now have 13 and 19. The collector and the compiler stay at 5, because on one CPU they would get 5% beside a busy loop.
- With equal weights, a checkpoint's four threads could leave the feed less than the fifth of a CPU that it needs, and a late feed lowers the commit limit. Feed lag p99 was 561 ms
  in the first run, and in another, gets and puts waited 870 ms for three seconds while no loop stalled. The feed now has nice 7, and may be 40 ms late instead of 15. That this was the
  cause is an inference, and the two changes were not measured apart.

## Priority inversion

A safepoint waits for every thread that runs Java. With six cold nodes on one CPU, threads at nice 13 and 19 blocked the loops for 12 to 19% of the time, and one run spent 17.6 s in reaching
306 safepoints. A cap of nice 5 left 1%. But on a host that took 0.1 to 0.4 of the six CPUs, that cap raised the production shape's put p99 at 25,000 per core from 48 and 78 ms to 391 and 643 ms.

The way out is to be descheduled only where no safepoint waits: in a sleep or in `sched_yield`. Bulk loops now have yield points. A temporary switch changed the policy every 4 s within one run
of 240 s, in the production shape at 25,000 per core on an idle machine. Figures are the p99 of all operations in ms, over about 30 single seconds each.

| Java background; feed; RocksDB | At a yield point, after 250 µs | Median second | Third quartile | Ninth decile | Worst |
| --- | --- | --- | --- | --- | --- |
| Nice 13 and 19; 7; 13 and 19 (0.2.0) | | 7.3 | 9.3 | 10.7 | 89 |
| 5; 5; 5 (the cap) | | 7.8 | 8.9 | 15.5 | 29 |
| 5; 5; 13 and 19 | | 7.6 | 9.3 | 16.5 | 75 |
| 5; 5; 13 and 19 | Sleep for 200 µs | 6.5 | 7.6 | 9.4 | 29 |
| **5; 5; 13 and 19** | **Yield** | 6.4 | 7.6 | 11.5 | 39 |
| 5; 0; 13 and 19 | Yield | 6.9 | 7.8 | 12.7 | 28 |

- Yielding and sleeping are equal, and both beat the low priorities. Yielding was chosen because it uses an idle CPU fully, while the sleep halves a bulk load's archive and write-back rates.
- On the idle machine the cap cost far less than on the busy host, and lowering only the native threads gained nothing by itself.
- The rule for the loop's CPU is unchanged: at these rates the loop runs for over 60% of the time, so no other thread may use it.
- This was Linux 7.3. How far a yield moves a thread back differs between kernels, and older ones were not measured.
