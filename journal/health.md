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
