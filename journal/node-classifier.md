# One health decision, with a budget

## Problem

Each primary judged each peer alone, and the manager accepted every safe eviction. Seven tests guessed whether a cause was cluster-wide: two on nodes, and five in the manager.

| Evidence at 81454e76 | Cause |
| --- | --- |
| 665 evictions and 1,452 handovers in four calm minutes on 21 virtual machines | 52 of 53 warnings came from the 4 s rule, at a median delay of 38 ms, on machines that lost 28 to 58% of their CPU. 16 of 23 suppressions ended within 6 s |
| A node whose links were all delayed evicted its healthy secondaries | One acknowledgement arrived before the other |
| A distant node needed a higher `slow_peer_delay` | Distance counted as slowness |
| A restart of all nodes left the primaries on two of three | The node that stops first is evicted, so R7 cannot promote it. It then waited like a cold node beside warm ones |
| 40 calm nodes had about 850 handovers | A hot partition's node shed its other primaries, whether or not it was loaded |

## Who evicts

| Design | For | Against |
| --- | --- | --- |
| The manager evicts in one log entry | No round trip more | A new command, so level 2 would keep all the old detectors. A second way to change an in-sync set |
| The manager refuses proposals over the budget | Small | Each refusal raises the epoch (R2) |
| **The manager sends a verdict, and the primary proposes** | The log and the safety rules are unchanged, so it works at level 2 | One round trip to the leader, without a commit |

Under a leader of 0.2.0, a node derives the verdict from its own stalls (`LocalVerdict`). A node of 0.2.0 still evicts by itself, outside the budget.

## Rules

| Rule | Reason |
| --- | --- |
| A node's delay is the lower median of its peers' measurements | A delayed reporter then makes nobody else look slow |
| A stall counts if half of the reporter's other links are prompt, or the leader misses the peer too | The second case keeps two paused peers of one node as fast as before |
| 16 times the loop's lateness is excused, up to four times the limit | A starved machine's delay passes within seconds, and an eviction removes none of its load. A slow disk or link leaves the loop prompt, so it is evicted as before. The factor is an estimate: an acknowledgement waits for a CPU about five times |
| A stall takes the budget from a slow node | The slow one still acknowledges |
| The timeouts still follow the median node | A lower quantile would let one returning zone delay every failover for 20 s |

Deleted: `OutlierDetector`, `Suppressor`, the nodes' median, the false-alarm and outage tolerances, the rate limit of stall promotions, and the deferral of reviews during a failover.
`FailureDetector` still marks nodes down, since its two witnesses need no budget. Placement keeps two penalties of its own, which only delay the return of primaries.

**Cost.** A second stuck disk in a cluster of up to ten nodes stalls its partitions for up to 3 s, if the first was evicted less than 2 s before.
A node that restarts behind a slow link takes that delay for distance. A starved node stays in sync with up to five times the ordinary delay.

## Simulated

`CpuShortageTest.main 11 12 13`, as evictions and promotions of each seed. In the first case, six nodes and the managers share one CPU that bursts saturate.
In the second, 12 machines lose 3% of their CPU, and for a quarter of the time 25 to 60%, for four minutes. That model is an assumption, and has far fewer evictions than the fleet had.

| Build | Shared CPU | Stolen time |
| --- | --- | --- |
| The earlier rules | 46 to 57; 17 to 40 | 0 to 11; 17 to 59 |
| With heartbeats | 0; 0 to 7 | 0 to 8; 17 to 69 |
| With heartbeats and the classifier | 0; 0 | 0; 0 |

A round of the classifier takes 0.5 ms for 150 nodes with 16 peers each, and 2.2 ms for 1,000. A report has 400 bytes, and is sent four times a second at most while nothing stalls.

One mistake: nodes got the tolerated delay rounded down, while the classifier compared with the exact one. It then refused the first report of a stall, which added 50 ms. Both now use the rounded value.

With real processes of 0.2.0, once as the manager and once as two of three nodes, each node was paused in turn. The longest put took 0.51 to 0.73 s, on a busy machine.

## Forty cold nodes

```sh
bench/recovery destroy --nodes 40 --partitions 4096 --server-cores 25 --scale 0.27 --warmup 70 --duration 15 --bench='--data-scale 0.002'
```

Alternating runs on an otherwise idle virtual machine of 32 cores, before the changes to thread priorities and admission. In the first pair the host withheld much CPU time, most of it from 81454e76.

| Three runs | Evictions | Handovers | Failed calls, of 8 million | Leases lost | p99 in the last 5 s, ms |
| --- | --- | --- | --- | --- | --- |
| 81454e76 | 3,062; 1,848; 752 | 2,136; 1,148; 827 | 2,961,213; 300,233; 0 | 650; 0; 0 | Failing; 74; 122 |
| 01ea10b6 | 0; 0; 0 | 0; 0; 3 | 820,239; 479,454; 404,856 | 4; 0; 0 | 2,605; 2,507; 2,343 |

**The evictions ended, but the cluster did worse in the two quiet pairs.** My guess is that the handovers had a reason after all: they relieve the nodes of the hottest partitions.
I had allowed them only at a loop utilization of 60%, which a loop on a shared CPU need not reach, and in a congested cluster only to nearly empty nodes.
Now a loop that is 3 ms late is loaded too, and congestion allows a move between nodes that differ by half. That change has a unit test.

A second series, on an AMD EPYC machine, has that change and those to thread priorities and admission, so it does not show what each gains. The rows are in the order of the runs.
Failures and leases include the warm-up. The p99 is that of the median second, and is "Failing" where failed calls make it infinite.

| Commit | CPU-seconds withheld by the host | Evictions | Handovers | Failed calls, of 8 million | Leases lost | Failed in the last 5 s | p99 in the last 5 s, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 81454e76 | 6 | 3,498 | 2,493 | 1,703,277 | 949 | 6,486 | 5,374 |
| 76139054 | 118 | 196 | 795 | 2,257,628 | 0 | 67,795 | Failing |
| 81454e76 | 30 | 2,227 | 1,624 | 2,499,454 | 482 | 99,975 | Failing |
| 76139054 | 33 | 195 | 872 | 2,152,261 | 0 | 23,183 | Failing |
| 81454e76 | 10 | 1,667 | 1,344 | 1,563,619 | 1,376 | 358 | 4,948 |
| 76139054 | 19 | 0 | 768 | 913,589 | 0 | 894 | 289 |

**76139054 lost no lease and evicted far fewer replicas, but it is not shown to fail fewer calls:** it did in two pairs of three, and its median is higher, 2.15 against 1.70 million. No run of either commit ended without failures.
The handovers are back. 81454e76 did much worse than in the quiet pairs of the first series, so the two series cannot be compared, and whether the regression of 01ea10b6 is gone on a machine with spare CPU is open.
I did not investigate the 195 and 196 evictions.

## The budget and impaired nodes

An impaired node at first took the budget before all others. A model tester hung one disk of five nodes, and slowed another to 1.2 s per sync: that one was never evicted.
An impaired node makes no progress, so it now needs no share. Conversely, a busy node that held up commits for 4 s was evicted beyond the budget, which a saturated cluster could do to every node. It now needs one.

## An outage and a forced recovery

In seed 17011242 of 7ba60ccc, a partition waited 30 s for its dead nodes after an operator had forced its recovery, because the cluster counted as in an outage. Such a partition now waits for none.
