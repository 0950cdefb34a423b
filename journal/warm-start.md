# Starting warm

## Problem

A node carries about half of its load until its code is compiled. Three nodes with two CPUs each and TLS restarted under 150,000 operations/s from a warm generator, twice for each variant, at 0.2.0:

| Variant | Refused in 12 s | p99 in the first 4 s, ms |
| --- | --- | --- |
| ZGC | 0; 96,251 | 696; 985 |
| ZGC with an AOT cache | 0; 0 | 292; 760 |
| G1 | 269,725; 8,585 | 958; 858 |
| G1 with an AOT cache | 0; 0 | 216; 99 |
| 10 s of synthetic load before the start | 0; 0 | 116; 739 |

JDK 25.0.3 stores no profiles and no linked classes under ZGC. G1's median pause was 7 ms, against a limit of 10 ms for the p99. The synthetic load delays each start by 12 s, after which one node needed 81 snapshots.

## Forty cold nodes

Forty nodes with 4,096 partitions shared 25 CPUs of an otherwise idle machine, and the generator offered 94,500 operations/s from the other seven. Such a start had failed 3.2 of 8 million calls.
`bench/recovery --costs` now shows who has the CPUs. **Every row is one run.** They are of two benchmarks, on two bases of the commit "Try holding a link's writes until its pong", with its switches off.

| Nodes | Generator | Seconds | Failed calls | Loops; C2, cores in the first 10 s | Remark |
| --- | --- | --- | --- | --- | --- |
| Default | 4 GB, three event loops | 30 | 211,723 | 9.6; 8.9 | |
| Default | 4 GB, four loops | 70 | 936,287 | 8.4; 10.5 | The generator was 250 to 540 ms late throughout |
| Default | 4 GB, six clients and loops | 30 | 364,120 | 7.8; 11.5 | The same |
| C1 only | 4 GB, four loops | 30 | 0 | 12.1; 0 | A quarter more CPU in the loops, for ever |
| C2 at `SCHED_IDLE`, huge pages | 4 GB, four loops | 80 | 59,136 | 10.5; 7.3 | 2,375 evictions and 330 failovers: the priority inversion |
| G1, huge pages | 4 GB, four loops | 80 | 0 | 10.4; 8.2 | |
| Default, one killed after 25 s | 12 GB, eight loops | 40 | 390,113 | 10.4; 7.0 | The host took 38 CPU-seconds. The generator was at most 32 ms late |
| **Less inlining,** one killed after 25 s | 12 GB, eight loops | 40 | 6,843 | 10.4; 6.4 | All between 10 and 20 s. The p99 was 76 ms after 30 s. 191 evictions, not traced to their nodes |

No run lost a lease. There are two causes:

1. **C2 takes a third of the CPUs for over a minute,** about 19 s per node, and a backlog forms in the first 10 s.
2. **The generator did not recover from that backlog.** The nodes' loops fell to 5 of 25 cores, while its two young-generation workers ran all the time and its loops were blocked for half of it.
   Its 60 readers copy each value three times, which extrapolates to 3.3 GB/s, and a young collection takes a second once a backlog is live. So these are probably allocation stalls.
   It also had three event loops for four clients. The launcher now sizes both by `--scale`. That is a change of method and no gain, and 81454e76 was not run again with it.

A wrong guess: that the one loop with two clients was the limit. More loops alone made it worse.

## Options of the JVM

Sixteen nodes on 11 CPUs of a busy machine, at the same rate per node. Each variant ran on three or four nodes of one cluster. Cells are CPU-seconds per node since its start, preload included; differences under 10% are noise.

| Variant | Loop, first 5 s | Loop, all | C2, all | Collector |
| --- | --- | --- | --- | --- |
| *60 s:* ZGC | 4.4 | 17.9 | 17.1 | 1.0 |
| ZGC, C1 only | 4.1 | 19.4 | 0 | 1.1 |
| Generational Shenandoah, huge pages | 4.5 | 17.9 | 23.5 | 3.7 |
| The same with a trained cache | 3.1 | 16.1 | 23.9 | 3.6 |
| G1, huge pages, a trained cache | 2.9 | 14.4 | 15.6 | 0.7 |
| *70 s:* ZGC | 4.8 | 19.1 | 19.2 | 1.2 |
| Five times C2's thresholds | 5.5 | 20.6 | 12.0 | 1.3 |
| C1 without profiling while C2 has a queue (`Tier3DelayOn=1`, `Tier3DelayOff=0`) | 4.9 | 18.5 | 16.9 | 1.2 |
| Huge pages | 4.8 | 18.1 | 17.9 | 1.1 |
| **Less inlining** (`InlineSmallCode=1000`, `FreqInlineSize=150`) | 4.8 | 18.0 | 10.2 | 1.3 |

- A trained cache saves about 1.5 s of a loop, nearly all by the fifth second, and little or none of C2's work: it holds profiles, not code.
- G1 with a young generation of 48 MB and one worker still paused for 9 to 12 ms at the median, at 25,000 per core on a busy machine, and calls failed.
- On 20 of 40 nodes, huge pages saved 2% of the loops' CPU.

Less inlining at 32,500 per core, beside the default on an idle machine, with 0.5 GB and the halves swapped:

| Two runs | Put p50, ms | Loops, µs per operation |
| --- | --- | --- |
| Default | 5.0; 3.5 | 13.9; 13.8 |
| Less inlining | 5.1; 4.0 | 13.8; 14.3 |

## The first decision

- Nodes keep ZGC, without a cache. Shenandoah costs more than its cache saves, so it was not run in the production shape. No JDK later than 25 was available as a package.
- Less inlining may cost a saturated loop a few percent, so only `tenure dev` used it, when its nodes outnumber the CPUs. A host's nodes share one JVM, and so compile once.
- Short commands do gain from a cache, which is [a step of the installation](command-latency.md#start-up).

**The target of no failed call was missed.** The remaining failures were not traced; they may be the client's shedder, which goes on refusing calls that wait 150 ms once it has started.

## Small compilation units

The first profile of a cold node (production shape, seconds 3 to 8, a busy machine) was flat. 53% of the loop's samples were in C1's code, which counts every call and branch, 23% in C2's and 2% in the interpreter.
C2 had half a CPU, and completed only 15 methods a second. It inlined whole request paths: `ClientSession.onFrame` took it 2.7 s of wall time, and twelve methods 58% of its first 27 s. A third of its time was register allocation.

So the remedy is smaller units. Every figure below is from 14 reserved CPUs of a busy machine, with 20 MB of data. Variants ran on different nodes of one cluster, or in consecutive runs.

| Options | C2's CPU-seconds per node, until it is nearly idle |
| --- | --- |
| Default | 20 to 27 |
| `dontinline` on 33 methods of the request path | 19.3 |
| `FreqInlineSize=150`, `InlineSmallCode=1000` | Over 12.5 |
| 100 and 1500 | 12.1 |
| 100 and 500 | 10.2 |
| The same with `MaxInlineLevel=6` | 9.3 to 10.1 |
| 50 and 2500 | 8.2 |
| **50 and 1000** | 8.2 to 9.6 |
| 50 and 500, without most loop optimizations | 8.1 |

All but the first and third have `TypeProfileLevel=0`, which omits the profiles of arguments and results. It was not measured alone. `FreqInlineSize` gives the gain.
I had expected more of `dontinline`, but the compiler builds the next large unit below each cut.

New nodes under 150,000 operations/s, alternating. The generator's load has four CPUs, and is cold too. In the second series both generators have the nodes' options, in `TENURE_JAVA_OPTS`.

| Generator | Commit | Failed calls | Thousands completed per second, in seconds 0 to 3 | 3 to 6 | 9 to 12 |
| --- | --- | --- | --- | --- | --- |
| Default, 21 s | 9adb162a | 1,246,734; 1,265,233; 441,234 | 53 to 77 | 77 to 152 | 80 to 140 |
| | 6616fb3c | 110,970; 61,106; 24,609 | 70 to 76 | 123 to 137 | 157 to 198 |
| Less inlining, 18 s | 9adb162a | 604,924; 537,921; 327,040 | 82 to 92 | 103 to 108 | 113 to 131 |
| | 6616fb3c | **0; 0; 0** | 91 to 119 | 164 to 182 | 151 to 171 |

No run lost a lease. 6616fb3c has other changes too, among them [the end of an overload](admission-by-time.md#the-end-of-an-overload).
In the first series the generator used 3.7 to 4.0 of its CPUs while the new nodes had time to spare. It keeps its default options, so that its own stalls stay comparable.
The backlog of the first seconds is near the four clients' `maxCallsInFlight`. One more run with less inlining and no shedding lost 18,239 calls there.

Sixteen new nodes with 1,640 partitions on ten CPUs got 37,800 operations/s for 55 s, from a generator with less inlining. The rows are in the order of the runs. A fourth, of 9adb162a, had failed 47,418 calls when its time limit ended it after 20 s.

| Commit | Failed calls | p99 of the median second, in each 5 s from 40 s on, ms |
| --- | --- | --- |
| 6616fb3c | 0 | 23 to 46 |
| 9adb162a | 129,652 | 241 to 301 |
| 6616fb3c | 11,753 | 36 to 115 |

None lost a lease or evicted a replica. Other work probably shared the CPUs in the last two. 6616fb3c also has [the end of the confinement and the longer period](event-loop.md#nodes-on-two-random-cpus).

### The cost when warm

| Two alternating pairs at 32,500 per core, 20 s, on an idle machine | Put p50 / p99, ms | Loops, µs per operation | All threads |
| --- | --- | --- | --- |
| Default | 2.9 / 11.7; 3.1 / 11.6 | 13.9; 14.4 | 24.6; 24.4 |
| Small units | 3.0 / 10.6; 3.0 / 9.5 | 14.2; 14.4 | 24.0; 24.4 |

A node allocated 127 MB/s either way. But its loop enters 1,700 compiled methods instead of 1,300, and [each costs a trap when ZGC changes its phase](loop-tail.md#what-a-collection-costs): 11 ms per change instead of 7, in one run on the busy machine.
Twenty seconds have few collections, so **a higher p99 over minutes is not excluded.** A longer comparison was started, and was invalid because a build took half of its CPUs.

### A starved node

Warm nodes did not collapse, with either options. Beside a process that took 20% of each CPU, steadily or in bursts of up to 400 ms at real-time priority, they failed no call. At 35% they completed 126,000 to 163,000 a second.

The collapse appeared when the bursts ran from the start, through a ramp of 25 s and 25 s at the full rate. **It is a warm-up that does not end:** the slow code leaves the compiler less CPU, which keeps the code slow.

| One run each | Failed calls | C2 at the end of the ramp, CPUs per node | Completed in the next 5 s, per second |
| --- | --- | --- | --- |
| 9adb162a | 532,863 | 0.66 | 109,000 |
| 6616fb3c | 0 | 0.12 | 151,000 |

Its 109,000 calls a second resemble [the collapse on a contended host](event-loop.md#the-production-shape-after-the-second-poll), but that run was not repeated. Two guesses were wrong:

- **The feed's throttle.** It reached two thirds of its maximum in a cold start, and stayed at zero beside the competitor. Turning it off changed neither.
- **Releasing the loop's CPU to a competitor.** A loop that kept it ran for 0.60 of the time, against 0.63.

No JDK after 25 was available, so a cache with profiles was not tried.
