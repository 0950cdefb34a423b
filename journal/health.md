# Silence, slowness and penalty

## Problem

Release 0.1.0 had a detector and a backoff for each incident. A node with a full disk stayed primary, a slow link was never evicted, and a stuttering node was readmitted after every pause.
A primary stopped serving for a handover that it could not deliver to the managers.

## Decisions

| Measure | Decision | Reason |
| --- | --- | --- |
| Silence | The timeouts grow with the median peer's longest recent delay, up to 1.5 and 3 s | When most peers are late, a failover only adds load. No minority can move the median |
| Slowness | A ping's round trip plus the peer's sync latency, against four times the median | It covers disks and links alike. It needs no records, so it is known while the peer is evicted |
| Penalty | Flap damping in the manager, as in RFC 2439 | Each primary had its own backoff, and so each readmitted the node on its own schedule |

A primary serves while its handover is pending.

Three corrections followed. A peer that is slow at intervals must count as slow. In a cold start a busy node lost its primaries after one second without a manager link, so it now gets the failure detector's tolerance.
A returning zone has more slow peers than may count as outliers, so a peer's probation starts when it is heard again.

## Measurements

`verification/inject-faults` with four nodes, 24 partitions and 800 operations/s. A node has 18 replicas. No request failed.

| Fault | Runs | Result |
| --- | --- | --- |
| A disk is full for 12 s | 1 | Its primaries were handed over. The longest call took 17 ms |
| A node pauses for 900 ms, seven times in 28 s | 2 | 36 joins, against 126 without the penalty. The longest stall was 531 and 545 ms |
| A node's output is held for 90 of every 100 ms | 2 | 30 and 39 evictions, and 7 handovers, against none without the comparison |

[Ablation](ablation.md) has the figures for fixed timeouts. `RandomPauseTest` prints the same comparison in the simulator.

## Starved hosts

[On the fleet](fleet-campaign.md#handovers-without-a-fault), a node whose host withheld CPU time was evicted and readmitted every 50 s. An eviction removes no load, because a learner gets every record.
So the loss of its primaries made the node prompt, and balancing then returned them all.

| Change | Reason |
| --- | --- |
| A slow node loses its primaries after 2 s. It is evicted after 4 s, or after 6 s of suppression | Only a node that is slow without them is faulty. A higher threshold would miss a held link, whose mean delay is 40 ms |
| The time between outliers is subtracted | It was added, so one spike a second made a node slow |
| A node that was slow *n* times gets 1/*n* of the mean weight | The penalty's half-life of 30 s had forgotten the cause when the primaries returned |
| The sampling interval starts at the ping, not at its answer | The answer came at the end of a periodic delay, so the samples missed the longest delays |

`StarvedHostsTest.main 1 2 3`: 24 nodes and 192 partitions for ten minutes. Hosts withhold 3 to 25% of the time, in pauses that grow with the node's primaries, up to 120 ms.
The model is an assumption that reproduces the cycle. The changes were not measured separately.

| Rule | Evictions | Handovers | Seconds with a degraded partition |
| --- | --- | --- | --- |
| Before | 498 to 501 | 479 to 546 | 502 to 558 |
| 448aacc2 | 0 | 91 to 94, of which 71 to 76 in the first two minutes | 0 |

A pause above `replica_timeout` still evicts. A version in which suppression never evicted left a held link in three partitions after 10 s.
In the fault harness, once each, the held link had 18 evictions and 18 joins, and the pausing node 36 joins.

The fleet's 141 refusals on a full disk probably had the same cause: a partition refuses puts only if fewer than two members have space, and many had two members.
A retry at the next primary would have been refused too. Since f162c174 the evicted replica joins instead.
