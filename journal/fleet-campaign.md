# The campaign on 24 nodes

## Problem

Small replicas had hidden the stalls of rebuilds, and a run on 115 machines is too expensive for finding faults. So `tools/fleet` first ran Vorhaven's load and data
per node on 24 nodes: 12 servers, 6 worker machines with a gateway each and 3 reader machines, all with four cores. It used TLS, 1,920 clients, 56,000 operations/s,
80 GB of data and `retention_bytes=512MiB`. Each scenario ran once, on a build between 631734bc and bc9ddce8. The machines are virtual and their speed varies.

## Results

| p50 / p99, ms | Get | Put |
| --- | --- | --- |
| Floor | 2.0 / 13 | 7.0 / 27 |
| 30 calm seconds | 4.2 / 21 | 10.2 / 30 |

Gets miss 1.5 times the floor. A request spent a mean of 2.1 ms in a node and a sync took 0.6 ms; the other stages were not timed.

| Fault | Stall, ms | Three replicas after, s |
| --- | --- | --- |
| A machine dies for 15 s | 684 | 32 |
| A gateway dies; pauses | 332; 717 | |
| A node pauses for 5 s | 557 | 7 |
| A disk is slow; full | 313; 173 | 16; 0 |
| The manager leader's machine dies for 15 s | 1,524 | 36 |
| A zone is cut off for 20 s | 2,474 | 23 |
| Each zone restarts | 510; 3,850; 913 | 21; over 60; over 60 |
| Growth by 25%, unfinished after 180 s | 975 | 87 |
| A machine is destroyed | 610 | 222, of which `rebuild_delay` is 60 |

No request failed and no lease was lost in those. With every server off for 10 s, 205,652 requests failed and 6,492 leases were lost, and latency was calm 44 s after
the power returned. A node listened after 10 s; touching a heap of 3 GiB alone takes 3 to 9 s on these machines. Restarted nodes were suppressed as slow, which delayed the third replica.

## The stall of the zone cut

The first suspect was the election, because the manager leader was in that zone. But the new leader had replaced every primary after 0.7 s. Only gets waited over 1.4 s among
gets and puts, and a relayed get ignored a change of primary. Since 46cf60dc it follows the change. `RoutingTest` covers that; the effect on the stall is not measured.

## Two reports of two holders

`tenure check` reported overlapping holds in the last two runs: 5 in the growth and 9 in the rebuild. The generator's own checks found no violation.
The checker assumes that clocks agree within 50 ms. In the one printed case of each run, the two workers' clocks differed by 73 and 61 ms, and the first overlap was 57 ms.
Clock error is therefore the probable cause. **It is not confirmed:** the histories were deleted, and the runs have no repeat with a result.

Raising the assumed error would hide real overlaps of holds that last 50 ms. The campaign now measures the clocks, sets them with `set_clocks`, and keeps its histories.
