# The event loop: profile, tail and limit

## Problem

The main number was about 17,500 operations/s per core, against a target of 25,000 and then 40,000. Two questions were open: what the loop's time goes to, and what the slowest 1% of the calls waits for.

## Method

- **The feed readers of `bench/capacity` run in their own process.** In the load's process they shared event loops with the measured clients, which added 3 to 8 ms to the p99. That is no gain of the servers, so `--tenure` measures an older commit in the same way.
- **`--stalls` traces the scheduler, the polls and the syncs with perf,** and names the cause of every wait over 2 ms. Its analysis takes about as long as the trace.
- **Variants alternate every 2 s, in random order, within one run** (the commit "Alternate variants of the event loop within one run", which the next one reverts). A variant has 12 to 20 s per run.
- "Shared machine" means 14 reserved CPUs of a busy machine, with its caches and its disk. Medians and CPU times repeat there within about 5%, and p99s do not. Shares of time are summed over the three nodes.

Two runs on an otherwise idle machine gave nothing. In one the host took 4.4 CPUs, and a switch that moved the code cache to huge pages and back stalled the nodes by itself. In the other a timeout ended the trace's analysis.

## The suspected regression

The put p99 at 17,500 per core had seemed to rise from 81454e76 to 974cac74. The suspects were the cap of nice 5, the heartbeat thread and admission by time. Both ran side by side on one machine and one disk, with 10 GB, traced, once for 30 s per rate:

| | 81454e76 | 974cac74 |
| --- | --- | --- |
| 17,500: put p50 / p99, ms; CPU per operation, µs | 4.5 / 26; 43.9 | 3.8 / 18; 46.0 |
| Time in stalls over 2 ms: the loop runs; it is queued | 10.5%; 4.3% | 5.1%; 2.6% |
| A sync takes long; the journal's thread is queued | 5.8%; 4.3% | 3.2%; 4.4% |
| 30,000: put p50 / p99, ms; CPU per operation, µs | 12.1 / 39; 26.1 | 10.5 / 41; 27.3 |

**The regression did not reproduce,** and no stall of 974cac74 was behind the heartbeat thread. At 30,000 the busiest loop was saturated in both, while the second CPU had a third to spare.

## The tail

| Stall | Cause | Change | Share of the time, before and after |
| --- | --- | --- | --- |
| The journal is queued behind the feed's sockets | It wakes three times per sync, exceeds its share, and then waits for the next scheduler tick | A yield point before each socket write. The thread has a slice of 400 µs, because a yield forfeits the rest of one | 3.9% to under 0.2% |
| The journal is queued behind the compiler | The same, behind a thread that cannot yield | Nice −15 for the journal where the process may ask for it (measured with −20) | 2.0% to 0.5%; its total wait 1.5 to 0.6 µs per operation |
| The pinned loop is queued behind a compiler, for up to 22 ms | It is the *manager's* compiler, on the same two CPUs | Managers have 40 times higher thresholds for C2 | 1.0 to 4.7%, then 0 to 0.8%, in two separate runs |
| Long iterations | Their samples differ from those of short ones by no function. They are backlogs after other stalls | | 1 to 3% at 20,000 |
| **Long syncs** | Three nodes share a disk that serves one request at a time | None | **4 to 8%, and 1 to 4% over 5 ms,** on the shared machine |

- A wrong guess: that `AffinityPolicy` let the node's own compiler onto the loop's CPU. The trace now marks other processes' threads.
- A thread that wakes every 500 µs, so that the scheduler decides more often, needs no privilege. It left 1.4% behind the compiler and cost 1.1 µs per operation, so it was dropped.
- A raised priority for the *loop* would bring the [priority inversion](thread-scheduling.md#priority-inversion) back wherever nodes share CPUs. The journal's thread mostly waits for the disk.
- A block trace put only 5% of the long syncs' time behind the nodes' own bulk writes. The rest was the loaded host.
- A stall of 100 ms deoptimized about 40 methods on its recovery paths, which lengthens it.

## The order of an iteration

Put p50 in ms on the shared machine, one run per row.

| Connections between two nodes | Peers are written twice | Once | Twice, and replies before evaluation | Once, and replies before evaluation |
| --- | --- | --- | --- | --- |
| Two, at 22,000 per core | 3.50 | | | 4.42 |
| One, at 20,000; the loops' µs per operation | 2.78; 21.9 | 2.61; 21.3 | 2.58; 22.0 | 2.74; 21.1 |
| One, at 27,500, with periods of overload | 5.60; 16.2 | 4.45; 15.6 | | |

- With two connections the second flush had never been a second write, so omitting it only delayed the acknowledgements.
- Writing replies early gains what it takes from the peers' frames. It was not adopted, and neither was taking the workers' results again before the flush (2.83 ms).
- **Peers are now written once.** I had expected a second write to pay once evaluation takes over 150 µs. That rule gave 5.47 ms at 27,500, no better than always writing twice.
  At saturation, two writes and one gave 210 and 205 thousand puts a second, and 295 and 301 thousand lock operations.
- Pacing the *client's* loop, so that a node gets fewer and larger TLS records, saved 7% of the load's CPU at 200 µs and 2% of the loops'. It lowered no latency in three runs, and was dropped.
- A period of 500 µs instead of 250 gave 4.58 ms and 15.2 µs at 27,500, against 5.47 and 16.2. Overload hit the variants unevenly in that run, so the period is unchanged. Repeat it on an idle machine.

## Low rates per node

Six nodes in pairs on four CPUs, at the full-size fleet's 2,400 calls/s per node, without TLS, on an idle machine. One run.

| Variant | CPU per operation, µs: total, loops, journals | Wake-ups of loops per operation | Loops' wait for a CPU, µs per operation | Get p50 / p99, ms | Remote fenced put |
| --- | --- | --- | --- | --- | --- |
| Unpaced; loops pinned for 60% of the time | 296, 197, 62 | 2.0 | 30 | 0.5 / 2.8 | 1.5 / 5.0 |
| Never pinned | 303, 203, 63 | 2.1 | 28 | 0.5 / 3.0 | 1.5 / 4.8 |
| A period of 1 ms | 163, 97, 35 | 0.7 | 16 | 2.5 / 4.0 | 5.3 / 7.6 |

- **`AffinityPolicy` does not cause the fleet's waits for a CPU.** This machine has no network tunnel, so that remains a suspect.
- Pacing nearly halves the CPU and quintuples a get's median, so it pays only where CPUs are short. The period is therefore five times the loop's mean wait in the run queue, from 400 µs to 2 ms. On the idle machine that wait was 15 µs.
- On a saturated machine the loops batch by themselves. With 17 nodes on 14 CPUs, no period up to 2 ms lowered the 160 µs per operation, but 2 ms took a put's p50 from 27 to 16 ms.
- Calls through a gateway had never counted toward the rate, so a node behind gateways was never paced.
- The thread that schedules the others took 4% as much CPU as the loop on 40 nodes. It now reads a thread's name only at its start, and its times only where threads can be confined.

Fourteen nodes and the generator on 14 CPUs of the shared machine, at the same rate per node. One run, with slots of 6 s. The p99 is the median second's.

| Variant | Get p50 / p99, ms | Put | Remote fenced put | CPU per operation; loops' wait for a CPU, µs |
| --- | --- | --- | --- | --- |
| Unpaced | 22.1 / 71 | 28.7 / 79 | 38.7 / 95 | 185; 264 |
| **The period follows the wait** | 6.0 / 33 | 8.7 / 44 | 11.7 / 57 | 219; 121 |
| A period of 1 ms | 6.0 / 47 | 8.3 / 59 | 11.3 / 66 | 234; 110 |

Latency falls, but CPU per operation *rises*, probably because the starved loops had made larger batches.

Forty nodes with 4,096 partitions and the generator, alone on 32 CPUs, of which the host took 0.25. One run, with slots of 6 s, after 110 s of warm-up in which 194,487 calls failed.

| Variant | Get p50 / p99, ms | Put | Remote fenced put | CPU per operation; loops' wait for a CPU, µs |
| --- | --- | --- | --- | --- |
| Unpaced | 23.9 / 98 | 33.8 / 110 | 44.0 / 132 | 168; 240 |
| **The period follows the wait** | 15.0 / 93 | 21.6 / 101 | 23.6 / 99 | 180; 133 |

**The targets of 100 µs and 15 ms are missed.** Both rows are also slower than the earlier runs of 81454e76, whose get took 8 to 10 ms at about 200 µs. Those had one generator process and no sampling of threads,
and none ran beside this one, so a regression is neither shown nor excluded.
A node has 16 peers and sends each about 300 frames a second, so only a period of 4 ms or more would merge most of them. The next gain needs fewer messages per call.

### Nodes on two random CPUs

Forty warm nodes had a p99 of over 400 ms, with nine CPUs idle, a prompt disk and no run-queue delay for a probe. `bench/recovery` starts them with `-XX:ActiveProcessorCount=2`.
`ThreadScheduler` took that for a cgroup quota, and **confined each node to two random CPUs,** where they collided. 0.2.0 does the same, and so did every earlier run of `bench/recovery` and `bench/saturation` with more than two CPUs for the servers.
The option now confines nothing.

Forty nodes and the generator on 32 otherwise idle CPUs, one run each. d63ad565 also has the longer period, [less inlining](warm-start.md#small-compilation-units) and other changes.

| Commit | Warm: get p50 / p99, ms | Put | CPU per operation, µs | Evictions | Cold, with a kill: failed calls |
| --- | --- | --- | --- | --- | --- |
| 81454e76 | 13.3 / 463 | 18.6 / 471 | 215 | 12,885 | 810,958, while the host took four CPUs |
| 9adb162a | 6.0 / 432 | 9.3 / 489 | 196 | 659 | 22,379; 0 in a second run |
| d63ad565 | 5.3 / 15.6 | 9.0 / 19.6 | 188 | 0 | 135,988, all in the first 15 s |

So the warm tail was no regression. **The targets of 15 ms, of 100 µs and of no failed call in a cold start are still missed,** and the cold start shows no gain at this size.
A run with less inlining alone failed 900,731 calls, while the host took 3.6 CPUs. The generator shares the CPUs and compiles with default options, so it is a suspect; I did not trace these failures.

### A longer period

Sixteen nodes with 1,640 partitions on ten CPUs of a busy machine, at the same rate per node, unconfined. One run, with three slots of 10 s for each variant. Latencies are in ms, and the means are measured in three of the nodes.

| Period | Mean get; put | p99 of the median second, in each 5 s | CPU per operation, µs |
| --- | --- | --- | --- |
| Unpaced | 12.6; 18.2 | 24 to 89 | 187 |
| Five waits, up to 2 ms | 8.2; 12.1 | 25 to 84 | 198 |
| Twenty waits, up to 8 ms | 4.6; 8.2 | 15 to 28 | 180 |

The kernel has 44% of a loop's samples, sending 24% and receiving 9%. Two earlier runs, with confined nodes, showed the same saving of CPU and no lower mean. A slice of 3 ms for the loop changed nothing, and neither did pacing without the probe.
The commit "Stretch the period of a loop that lacks CPU at a low rate" stretches the period up to fourfold, until it has 16 requests.
In one run on the full-size fleet, a call then took 3.4 packets instead of 4.4, and a get's median was 2.0 times the floor's instead of 2.3. Those were other machines and other changes, and the median itself rose from 28 to about 35 ms.

## Profile and roofline

One node's loop at 27,500 per core with 1 GB on the shared machine, after the changes to replication, apply and fences. The loops take 16 µs per operation and are 87 to 91% busy.

| Stage | Share | Stage | Share |
| --- | --- | --- | --- |
| Socket send; receive | 12%; 6% | Replication and the journal's batches | 14% |
| TLS | 10% | Evaluation; row lookups | 14%; 9% |
| Netty and framing | 9% | Apply | 10% |
| Poll and sleep; waking the journal | 3%; 3% | Decode and admit; reply; timers | 5%; 4%; 2% |
| **I/O** | **43%** | **The store's logic** | **57%** |

The logic takes 9 µs per call here, and a call allocates 2.7 KB. Validating each call once instead of twice removed 0.9 to 1.4% of the samples.

At 40,000 per core a loop has 12.5 µs per call, and both CPUs together 25 µs against the [floor](production-shape.md) of 8.3. The nodes take 30 µs at 27,500, of which 14 are on the second CPU:
feed sockets 4.8, journal 4.0, archive 1.5, write-back 1.2 and compaction 1.0. **40,000 is not reached.** The next bottlenecks, in order:

1. The logic's 9 µs, which must fall to about 6.5. Its profile is flat.
2. The second CPU, which would be 90% busy or more at 40,000. Fewer copies of the feed, through gateways, are the largest saving.
3. Netty's pipeline and its TLS handler, where direct calls of the engine might save 4%. That was not built.

In overload, gets wait far longer than puts (a p99 of 200 against 39 ms), because the read and the write queue take equal turns. That matters only once the limit is missed, and weights would let a greedy reader slow the writers, so it is unchanged.

## Forty cold nodes

`bench/recovery destroy --nodes 40 --partitions 4096 --server-cores 25 --scale 0.27 --warmup 70 --duration 15 --bench='--data-scale 0.002'`, one run each in this order, on an otherwise idle machine:

| Commit | Failed calls, of 8 million | Completed per second in the last 5 s | Leases lost | Evictions | Handovers |
| --- | --- | --- | --- | --- | --- |
| d1654299 | 3.2 million | 82,600 | 0 | 0 | 656 |
| 81454e76 | 3.4 million | 67,900 | 1,877 | 961 | 973 |

Both complete about half of the offered rate for the first minute, so the client's shedder had not been the cause of these failures, as I had guessed. Both fail more calls than [on another machine of this kind](node-classifier.md#forty-cold-nodes), so compare only within a table.
Forty JVMs that compile at once are the suspect; no profile was taken.

## The production shape

All of the changes together, against 0.2.0 under the same generator: 10 GB, 40 s of warm-up and 40 s measured for each rate, alternating on an otherwise idle machine. Cells are p50 / p99 in ms. No trial failed a request or lost a lease, and **none met the limits.**

| Commit | Run; its CPUs' wait for the host | Per core | Get | Put | Remote fenced put | CPU per operation, µs: total; loops |
| --- | --- | --- | --- | --- | --- | --- |
| 81454e76 | 1; 2 s | 17,500 | 1.5 / 6.0 | 2.3 / 8.0 | 3.8 / 10.8 | 40.6; 26.2 |
| | | 25,000 | 1.8 / 5.9 | 2.7 / 8.5 | 4.6 / 11.7 | 29.7; 18.8 |
| | 2; 55 s | 17,500 | 2.3 / 17 | 3.4 / 17 | 5.7 / 27 | 45.1; 26.6 |
| | | 25,000 | 2.0 / 21 | 3.0 / 21 | 5.0 / 23 | 30.7; 18.7 |
| | 3; 33 s | 17,500 | 1.7 / 183 | 2.6 / 60 | 4.4 / 69 | 42.7; 25.9 |
| | | 25,000 | 3.4 / 34 | 4.9 / 26 | 8.2 / 34 | 31.5; 19.1 |
| 6f109671 | 1; 1,095 s | All | Ended after 480 s, without output | | | |
| | 2; 29 s | 17,500 | 2.0 / 31 | 3.0 / 23 | 4.0 / 27 | 46.4; 25.2 |
| | | 25,000 | 4.2 / 168 | 5.8 / 28 | 8.0 / 32 | 32.3; 18.9 |
| | | 32,500 | 2.1 / 47 | 3.0 / 27 | 4.2 / 25 | 24.3; 14.3 |
| | 3; 18 s | 17,500 | 2.1 / 27 | 3.2 / 22 | 4.3 / 25 | 48.5; 25.1 |
| | | 25,000 | 1.8 / 12 | 2.6 / 15 | 3.6 / 18 | 30.6; 17.8 |
| | | 32,500 | 2.2 / 7.6 | 3.1 / 9.7 | 4.3 / 11.3 | 25.1; 14.3 |

- **No gain in p99 is shown.** The runs differ more than the commits, and the only quiet run was of 81454e76. The other two runs of 6f109671 took 472 and 477 s, so the timeout had no margin, but a fault in the first is not excluded.
- The remote fence adds 1.0 to 1.2 ms to a put's median, with one trial at 2.2, against 1.5 to 3.3 before.
- At 17,500 the nodes use *more* CPU than before, outside the loops. That rate is the first after the preload, so compilation and compaction are the suspects.
- The best trial of 6f109671 was at the highest rate, which ran last. So 40 s of warm-up are probably too few, and the next comparison needs a longer one and ten minutes. 81454e76 was not run at 32,500.

## The production shape after the second poll

d88a2b3f against 0.2.0 under the same generator: 10 GB, 80 s of warm-up and 60 s for each rate, alternating, in this order. Cells are p50 / p99 in ms. No trial lost a lease or found a violation.

| Commit | CPUs that the host took | Per core | Get | Put | Remote fenced put | Failed calls | CPU per operation, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 81454e76 | 0.11 | 25,000 | 3.2 / 11 | 4.8 / 14 | 7.9 / 19 | 0 | 31.1 |
| d88a2b3f | 0.00 | 25,000 | 1.5 / 4.5 | 2.4 / 6.5 | 3.1 / 6.8 | 0 | 30.5 |
| | 0.00 | 30,000 | 1.8 / 5.7 | 2.7 / 8.4 | 3.6 / 8.6 | 0 | 26.4 |
| 81454e76 | 0.01 | 25,000 | 2.9 / 18 | 4.1 / 19 | 7.0 / 23 | 0 | 32.7 |
| d88a2b3f | 0.37 | 25,000 | 15 / 1,786 | 19 / 242 | 21 / 202 | 0 | 33.1 |
| | 1.13 | 30,000 | 2,048 / failed | 1,991 / failed | 684 / failed | 3,556,893 | 38.6 |
| 81454e76 | 0.82 | 25,000 | 514 / failed | 293 / failed | 297 / failed | 2,999,892 | 48.3 |
| d88a2b3f | 0.36 | 25,000 | 362 / failed | 201 / failed | 194 / failed | 2,962,347 | 53.8 |

- **The first trial of d88a2b3f is the first to meet every limit at 25,000.** At 30,000 only renewals missed, at 10.4 ms.
- Each commit has one quiet run, which does not establish a gain: 0.2.0 has had a put p99 of 8.5 ms in an earlier one.
- On a contended host both commits fell to 100,000 operations/s. A loop at this rate has little reserve.
