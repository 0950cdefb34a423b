# The measurements of 0.3.0

Every run behind [Performance](../docs/performance.md), which has the commands, and the runs that it leaves out. Each table comes from one 32-core AMD EPYC virtual machine that ran nothing else,
in the order of its rows. Steal is in CPUs. No run reported a violation, but the exit code of `bench/recovery`, which is its only report of one, was not kept. Machine time allowed one run of most cases, where three beside 0.2.0 were planned.

## The production shape

0b250b40 against 0.2.0 under the same generator, with 80 s of warm-up. Six full runs did not fit the machine's hour, nor two full clusters safely its disk, so **0.2.0 ran for 60 s on a new cluster with 2 GB,** and 0b250b40 on a restarted one with 10 GB.
Cells are p50 / p99 in ms. No run lost a lease.

| Commit | Per core | Seconds | Steal | Get | Put | Remote fenced put | Renewal | Failed calls; in the warm-up | CPU per operation, µs: total; loops |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 81454e76 | 25,000 | 60 | 0.08 | 3.5 / 266 | 5.2 / 107 | 8.6 / 116 | 5.8 / 48 | 0; 0 | 30.2; 18.6 |
| 0b250b40 | 25,000 | 600 | 0.28 | 2.8 / failed | 4.2 / failed | 4.6 / failed | 4.7 / 166 | 11,057,172; 28,022 | 35.8; 20.9 |
| 81454e76 | 25,000 | 60 | 0.00 | 1.8 / 10.4 | 2.7 / 13.8 | 4.6 / 17.8 | 3.1 / 13.5 | 0; 0 | 29.4; 18.3 |
| 0b250b40 | 25,000 | 600 | 0.00 | 1.6 / 5.2 | 2.6 / 7.8 | 3.4 / 7.9 | 2.8 / 7.9 | 0; 0 | 30.6; 18.2 |
| 81454e76 | 25,000 | 60 | 0.00 | 1.9 / 14.3 | 2.8 / 17.4 | 4.8 / 22.4 | 3.3 / 16.3 | 0; 0 | 29.7; 18.4 |
| 0b250b40 | 40,000 | 40 | 0.00 | 4.8 / 281 | 8.8 / 23.7 | 10.8 / 27.1 | 9.0 / 20.2 | 0; 246,045 | 22.5; 11.9 |
| 0b250b40 | 25,000 | 600 | 0.00 | 1.7 / 6.2 | 2.7 / 9.3 | 3.5 / 10.05 | 2.9 / 9.5 | 0; 0 | 30.7; 18.3 |

- Without steal, the p99 is about half of 0.2.0's, for the same CPU time. The durations and data sizes differ, so that ratio is rough.
- The first run of 0b250b40 held its rate from second 0 to 260, and then the failures began. Its steal is a mean of ten minutes; the machine's 32 CPUs waited 1,358 s for the host, against 4 and 10 s in the other two.
  Of its 313 slow seconds, 141 had a late generator and 95 more had steal. No run of 0.2.0 met such a host here.
- The quiet runs had 43 and 71 s with a p99 over 10 ms, up to 108 ms. Most of the worst were in the first minute, and all but one coincided with a saturated event loop.
- At 40,000 the servers complete the rate on 5.4 of six CPUs, with a loop busy for 98% of the time. The loop is the next bottleneck. Its cost per operation falls as its batches grow, and they set the latency.
- Rates between 25,000 and 40,000 were not run with 10 GB. A rule chosen beforehand would have tried 30,000 after a run whose worst p99 was at most 7.5 ms.

## Forty nodes

Each commit runs its own generator. Steal is the run's mean, of 32 CPUs. The tables of three machines are joined here.

| Machine | Commit | Case | Steal | Failed calls | Leases lost | Evictions; handovers | Get p50 / p99, ms | Put | Nodes' CPU per operation at the end, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 81454e76 | Cold, kill | 3.9 | 810,958 | 4 | 2,877; 1,501 | 44 / 444 | 52 / 463 | 225 |
| | 9adb162a | Cold, kill | 0.04 | 22,379 | 0 | 556; 844 | 11 / 385 | 15 / 475 | 201 |
| | 81454e76 | Warm | 0.01 | 0 | 0 | 12,885; 8,054 | 13 / 463 | 19 / 471 | 215 |
| | 9adb162a | Warm | 0.01 | 0 | 0 | 659; 1,684 | 6.0 / 432 | 9.3 / 489 | 196 |
| 2 | 9adb162a | Cold, kill after 75 s | 0.01 | 0 | 0 | 193; 864 | 5.8 / 375 | 9.0 / 424 | 184 |
| | 9adb162a with the compiler options of 7a39f8bf | The same | 3.6 | 900,731 | 0 | 0; 735 | 74 / 3,178 | 91 / 3,211 | 166 |
| 3 | d63ad565 | Cold, kill | 0.38 | 135,988 | 0 | 0; 734 | 8.0 / 84 | 13 / 101 | 180 |
| | d63ad565 | Warm | 0.14 | 0 | 0 | 0; 0 | 5.3 / 15.6 | 9.0 / 19.6 | 188 |

- **The first six rows do not measure what was intended.** `bench/recovery` passes `-XX:ActiveProcessorCount=2`, which those commits [took for a CPU quota](event-loop.md#nodes-on-two-random-cpus), so each node confined itself to two random CPUs.
  So the last two rows are no gain over them, and 0.2.0 was not run without that option. Its known figures without it are a p99 of 36 to 54 ms when warm, and 310,000 to 482,000 failed calls when cold.
- I first suspected the disk for the p99 of 400 ms. A probe beside the fifth run refuted that: its longest sync in the last 45 s took 6 ms, and its sleeps ended 2 ms late at most.
- The cold start at d63ad565 failed more calls than two runs of 9adb162a. It had more steal and another machine, so a regression is neither shown nor excluded.

## Disturbances at peak

No tool measured a stall in the production shape, so `bench/peak` is new. It runs several disturbances under one generator, because a start and a warm-up take longer than all of them.
On three nodes every node has primaries. A paused node loses them, and with `primary_balance_delay=1h` it stays a secondary for a second pause.

9adb162a, with 1 GB and no steal. 0.2.0 was not run, nor was a later commit.

| Step | Seconds | Completed per second | Failed | Median second's p99, ms | Longest call, ms | Evictions |
| --- | --- | --- | --- | --- | --- | --- |
| Calm | 10 | 150,767 | 0 | 3.6 | 16 | 0 |
| Competitor | 30 | 150,611 | 0 | 10.4 | 40 | 0 |
| Calm | 5 | 150,979 | 0 | 4.3 | 14 | 0 |
| Kill | 5 | 150,547 | 0 | 17 | 216 | 0 |
| Restart | 15; 15; 10 | 150,471; 150,718; 150,789 | 0 | 11; 23; 4.4 | 71; 477; 19 | 0 |
| 960,000 per second | 30; 30 | 388,004; 520,573 | 15.8 and 11.9 million | 437; 433 | | 0 |
| Calm | 5; 5; 5 | 186,713; 151,142; 151,024 | 100,962; 0; 0 | 13; 11; 9.2 | Failed; 96; 19 | 0 |
| Second run: calm | 5 | 150,414 | 0 | 3.4 | 11 | 0 |
| Pause with primaries | 3 | 148,035 | 0 | 252 | 664 | 55 |
| Resume | 10; 22 | 151,736; 150,679 | 0 | 322; 6.4 | 1,352; 31 | 0 |
| Pause as a secondary | 3 | 151,210 | 0 | 27 | 430 | 82 |
| Resume | 7 | 150,910 | 0 | 13 | 69 | 0 |

The return of a node costs more than its loss, and no profile was taken of it. Goodput under overload exceeds the rate inside the limits; its mix of operations was not recorded, and may favor gets.

## Two changes, each alone

Trials of `bench/capacity` with 0.5 GB. [The compiler options](warm-start.md#small-compilation-units) had 35 s of warm-up and 20 s per rate, and [the loop's changes](loop-memory.md) 50 s and 40 s, on another machine.

| Servers | Per core | Steal | Get p99, ms | Put p99 | Renewal p99 | Failed calls, with the warm-up | CPU per operation, µs: total; loops; compiler |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9adb162a | 25,000 | 0.05 | 754 | 1,540 | 46 | 8,954 | 36.4; 16.1; 6.2 |
| | 32,500 | 0.00 | 9.0 | 11.7 | 13.1 | 0 | 24.6; 13.9; 0.3 |
| With the compiler options | 25,000 | 0.00 | 4.1 | 6.3 | 9.7 | 0 | 28.7; 17.3; 0.5 |
| | 32,500 | 0.00 | 7.6 | 10.6 | 12.5 | 0 | 24.0; 14.2; 0.2 |
| 9adb162a | 25,000 | 0.00 | 150 | 56 | 31 | 0 | 30.8; 16.3; 2.3 |
| | 32,500 | 0.00 | 7.8 | 11.6 | 9.7 | 0 | 24.4; 14.4; 0.3 |
| With the compiler options | 25,000 | 0.00 | 8.3 | 11.0 | 10.4 | 0 | 30.0; 18.0; 0.6 |
| | 32,500 | 0.00 | 6.3 | 9.5 | 10.4 | 0 | 24.4; 14.4; 0.2 |
| fd10c845 | 32,500 | 0.00 | 10.6 | 15.7 | 12.7 | 0 | 24.5; 13.8; 0.6 |
| With 387d9813 to d9f8422f | 32,500 | 0.00 | 7.2 | 9.8 | 8.3 | 0 | 24.1; 13.7; 0.6 |
| fd10c845 | 32,500 | 0.00 | 7.7 | 11.5 | 27 | 0 | 23.7; 13.4; 0.5 |
| With 387d9813 to d9f8422f | 32,500 | 0.21 | 10.6 | 15.3 | 16.8 | 85,530 | 24.6; 13.4; 0.9 |

The comparison with Valkey ran the second pair's later servers, which lack the compiler options. Between its trials, fd10c845 did 333, 236 and 318 thousand puts per second,
549, 614 and 511 thousand operations of the mix, and 146, 167 and 187 thousand lock cycles. So only lock cycles gained.

## Four clusters on one disk

At d63ad565, `failover.yaml` passed on eight cores, while `bench/catch-up` and then three cases of `bench/stress` at a time ran on the other 24.
`large-puts` refused the calm client's calls, and `large-gets` missed its ratio; [neither did before 0.2.0](earlier-figures.md#greedy-clients-before-020), with a disk of its own. Whether the disk or the code is the cause is not known.
`small-heap` was last, and the 170 s allowed for all cases ended before it printed a row.

`bench/cliffs` and one call at a time were not run.
