# Failover stalls

[The results](earlier-figures.md#failover-stalls) have the method. Unless stated, figures here are single runs of `bench/stress` on ten cores of a
machine that ran other benchmarks on its other cores. Runs of one version differ by 50 to 140 ms, so smaller differences mean nothing.

## Where the time goes

From the servers' logs at 3a6322c, with 64 partitions, in ms after the fault:

| Fault | Detected | New map | Longest call |
| --- | --- | --- | --- |
| Primary killed | 31 | 43, and the read lease ends by 100 | 227 |
| Primary silent | 502 | 528 | 682 |
| Secondary paused | 270 | Not logged | 359 |

The protocol leaves 100 to 130 ms of each target for the rest, which is CPU. The survivors get every delayed call at once, and 60
readers subscribe again. A first failover also takes branches that never ran: a flight recording showed about 50 deoptimizations on each
survivor within 0.8 s, among them the methods that admit calls and handle acknowledgements. While they were compiled again, the
event loop waited for a CPU up to half of the time.

## Tried

| Change | Silent primary, ms | Kept |
| --- | --- | --- |
| None | 682, 686; later 618, 742 and 761 on another machine | |
| No speculation on untaken branches (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 654 | No: within the noise, and it changes all compiled code |
| Compiler threads at nice 10 | 642 | No: within the noise, and a saturated node would warm up more slowly |
| No readers, as a bound on what delaying them could gain | 599 | |

The wrong guess was that deoptimization explains most of the remainder. Without it, the longest call still ended 150 ms after the new map.

Shorter timeouts would meet the targets by definition. They were left alone, because [false evictions](eviction.md) are already the larger problem.

## At the peak

`factory --scale 0.43` on an otherwise idle 32-core machine, with two clusters side by side and ten cores for each generator. Two runs each, in ms:

| Version | Killed | The restarted node's return | Silent | Secondary |
| --- | --- | --- | --- | --- |
| e42ee6a | 210, 235 | 879, 1,059 | 815, 925 | 417, 434 |
| 73b5daa | 244, 418 | 231, 292 | 835, 946 | 357, 357 |
| 73b5daa without speculation on untaken branches | 167, 189 | 111, 259 | 684, 770 | 335, 386 |

73b5daa has three changes, which affect different columns:

| Commit | Change | Gain |
| --- | --- | --- |
| c826f1a | A connection writes after 64 KiB. After an eviction, the oldest reply had waited until 40,000 others were encoded | Secondary: 60 to 75 ms |
| e693373 | A new primary evaluates parked calls in slices of 2 ms, so that the oldest commit first | **None measured.** In a trace the nodes' iterations stayed under 20 ms, but the clients' took 40 to 130 ms |
| 73b5daa | Primaries return over 20 s instead of one, so the restarted JVM compiles under a light load | The return: 600 to 800 ms |

At this load, turning speculation off (`--node-java-option=-XX:PerMethodTrapLimit=0` and `-XX:PerBytecodeTrapLimit=0`) does shorten the stalls, by
about 100 ms. It was not adopted, because it costs throughput all the time. In three side-by-side pairs on a disturbed host, `mixed` fell by 5 to 9%,
`lock` by 1 to 17%, and `put` changed by -7 to +3%.

The published runs gave the generator 18 cores and include later work on the data path. The earlier version was not run in that setting.

A trace of one silent failure at 60,000 operations/s, before these changes, in ms after the fault:

| Marked down | Map at the nodes | Clients resend | Primaries serve | Oldest get answered | Oldest put answered |
| --- | --- | --- | --- | --- | --- |
| 499 | 522 to 526 | 534 to 545 | 553 to 588 | 570 to 601 | 627 to 639 |

Timer granularity is not the limit: in the runs at the peak a silent node was marked down after 486 to 506 ms, and a secondary after 263 to 283 ms. A finer tick could
gain about 15 ms for the secondary only, and was not built. The readers' resubscription was left as it is.

Two sets of runs measured only their host: while the virtual CPUs waited for 20 to 60% of their running time, this load overloaded the cluster before the fault.

## Earlier changes

The measurements of these were lost, so their separate gains are unknown. Before them, one noisy run each gave 309 ms (killed),
553 ms (silent) and 291 ms (secondary), at a load that was not recorded.

| Commit | Change |
| --- | --- |
| 1371f4d | The heap moves to huge pages. Linux closes a killed process's sockets only after it has unmapped every page |
| 63fd881 | Readers subscribe again gradually, a map update is encoded once, and the manager evicts a dead process in one entry |

## Open

With 4,096 partitions on three nodes, one failure changes 2,700 configurations and then moves 1,400 primaries. In a trace at 42,000 operations/s, each
batch of 1,400 took 15 to 50 ms on a manager and 40 to 70 ms on a node, in code that was not compiled yet. The primaries served at 620 to 655 ms, and
the longest call took 799 ms. Clients learned the new primaries one partition at a time until after 900 ms. No single step dominates, and nothing was changed.
At 52,500 operations/s, single runs at b6d5756 and 6adeb83 gave 483 and 751 ms for a killed node, 1,222 and 390 ms for its return, and 1,242 and 867 ms for a silent one.
Whether the first pair is a regression or noise is not known.
