# Fixed or adaptive eviction

A commit waits for every in-sync replica, so a short timeout bounds the stall. But an eviction or failover of a healthy node
costs catch-up reads, joins and handovers, and on a starved machine that work caused the next one.

Both designs exist: `adaptive_timeouts` is on by default, and [the rules](../docs/health.md)
say when the timeouts grow. Every rule needs evidence about two nodes, so one slow node cannot extend its own timeout.

## Simulated pauses

`RandomPauseTest.main` at ebd2f5d: three nodes, six partitions with one writer each, 30 pauses 0.2 to 2 s apart, three seeds.
Evictions and failovers count partitions. Stalled time is the sum of a writer's latencies of 50 ms or more.

| Pauses | Timeouts | Evictions | Failovers | Stalled, s | Longest stall, ms |
| --- | --- | --- | --- | --- | --- |
| Any node, 100 ms | Either | 0 | 0 | 2.6 to 2.7 | 102 |
| One node, 300 to 900 ms | Either | 19 to 28 | 2 | 1.0 to 1.5 | 479 to 500 |
| Any node, 300 to 900 ms | Fixed | 79 to 109 | 5 | 10.5 to 11.6 | 817 to 876 |
| | Adaptive | 13 to 15 | 2 to 5 | 15.9 to 17.0 | 866 to 874 |
| Any node, 500 to 1,900 ms | Fixed | 100 to 133 | 5 to 11 | 14.6 to 19.3 | 1,648 to 1,824 |
| | Adaptive | 27 to 52 | 5 to 11 | 27.2 to 28.9 | 1,813 to 1,821 |

With one bad node the designs are equal. When all pause, adaptive timeouts evict a sixth to a third as often, and **stall about
half as long again**. They do not change the longest stall: fixed timeouts soon reach the floor of two replicas, and then wait too.

Adaptive is the default, although the simulation favors fixed timeouts on stall time. The simulator charges no CPU for a recovery,
which is the cost that [kept a real cluster overloaded](scale.md#restarting-everything-under-load). And each false eviction leaves
acknowledged writes on two copies.

## Slow syncs

With 1 MiB values the disk is saturated, and the nodes take turns at syncs of hundreds of milliseconds. None of them is paused or
congested, so the earlier rules did not apply. 606769c adds a rule for the sync delay of two nodes. `bench/stress value-1MiB`, one
run each, on a disk that other benchmarks shared: 106 evictions before, in two rounds, and 43 after, in one. A later run had 84, so the rule's gain is not established. The first late sync
still evicts, because nothing precedes it.

## Busy secondaries

The rules above need evidence about two nodes, so they miss a secondary that is alone in being busy. fd32b8d adds evidence about that one node.

| Evidence | Why a faulty node lacks it |
| --- | --- |
| It has synced records of any partition within `replica_timeout` | A paused or stuck node syncs nothing |
| It answers, and reports a sync allowance: it has just written so much that its archive and state store occupy the disk | A paused node is silent. Below 31 MB/s, which includes `factory` at its peak, the allowance is shorter than the timeout |

The earlier objection was that such a rule lets a slow link throttle a busy primary. So the grace is a budget: 1.25 s, which builds up at a
tenth of the time. A link that stays 500 ms behind is evicted within seconds. 76a6dda empties the budget at a start or an eviction, as a precaution:
the stalls of seconds after a node's return that prompted it were probably [starved fenced writes](overload.md#wrong-guesses-and-open-points), as they were in later runs.

The cost: above 31 MB/s, a secondary that answers but cannot sync stalls writes for up to 1.5 s instead of 250 ms. From outside, it cannot be told
from a healthy sync that waits behind a flush.

A third cause was the rule for persistently slow syncs. The event loop measures a sync, so an overloaded node reported 200 ms for a healthy
disk and was evicted from 42 partitions. A node whose loop explains the latency now reports none.

The three changes were measured together. In alternating runs of `value-1MiB`, 91207e9 had 123, 90 and 120 evictions, and 7dcac36 had none.
The longest call took 594 to 766 ms before, and 473 to 823 ms after.

Open: that rule compares a node with its peers' median, so a long compaction during a bulk load can still trigger it.
