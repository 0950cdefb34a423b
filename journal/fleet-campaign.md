# The campaign on 24 and 150 nodes

## Problem

Small replicas had hidden the stalls of rebuilds, and a run on 115 machines is too expensive for finding faults. So `tools/fleet` first ran the full size's load and data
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
With clocks within 31 ms, a growth of 300 s and eight other runs, two of them on 150 nodes, had no violation. The rebuild has no repeat with a result.

## The stages of a call

`stages` on 24 nodes at f35e8462, once, a minute after a restart of all nodes, with replicas still moving. These machines were slower than those above.

| Path | p50 / p99, ms | Adds at p50 |
| --- | --- | --- |
| Floor: get; put | 3.6 / 29; 9.6 / 75 | |
| A round trip between two kernels | 3.4 / 26 | |
| Direct get from an idle client | 8.0 / 87 | 4.6: the client's and the node's loops, each waiting for a CPU |
| Through the gateway | 11.3 / 75 | 3.3. Its loop takes 0.6 cores for 9,400 calls/s |
| The workload's get | 11.5 / 81 | 0.2, of which the generator's lateness is 0.1 |
| Direct put | 25.2 / 128 | 17.2 over a get, of which a mean sync is 1.5 |
| Through the gateway; the workload's put | 28.4 / 111; 33.8 / 119 | 3.2; 5.4 |
| Hottest partition: direct get; put | 5.5 / 56; 26.6 / 96 | Nothing |

The generator is no part worth removing. A server's four cores are 2.4 to 2.9 busy, of which the nodes take 1.1 to 1.6; the rest is the virtual network and disk.
None of these stages has been shortened. The node's queue and loop are not separated.

## Handovers without a fault

A growth by 25% made 2,129 handovers and was unfinished after 300 s. The first guess was that returning nodes are penalized for catching up. The manager's log refuted that for a zone cut:
the zone had three replicas 7 s after its return. The node that kept partitions degraded was on a machine that lost 10 to 25% of its CPU to the host. It was slow under load,
prompt once evicted, and so readmitted about every 50 s. On 150 nodes the log shows the same cycle for many nodes. [The rule has changed since](health.md#starved-hosts).

## Power loss

| Build | Nodes | Failed | Leases lost | Calm after the return, s | Disk reads, MiB/s |
| --- | --- | --- | --- | --- | --- |
| f35e8462 | 24 | 691,510 | 10,793 | 67 | |
| f782a45f | 30 | 595,823 | 11,262 | 60 | 414 |
| The same without the value log's prefetch | 30 | 453,190 | 8,646 | 52 | 80 |

The prefetch read up to 200 MB/s at every promotion, for no gain, and was removed. Nodes registered 17 to 33 s after the power returned. The heap takes 7 to 16 s
on these machines, and still 5 to 9 s without `AlwaysPreTouch`, so that option stayed. An index of 19 million keys and the journal take 6 to 12 s more.

## 150 nodes

| At 049aa906, p50 / p99 in the median second, ms | Get | Put | Feed lag p99 | Failed calls / leases lost |
| --- | --- | --- | --- | --- |
| Floor without confirmed reads | 6.6 / 44 | 20.5 / 79 | | |
| First 30 s | 181 / 3,908 | 210 / 5,554 | 11,174 | 7 / 134 |
| Ten calm minutes, with 3,478 evictions and 4,478 handovers | 17.3 / 102 | 36.1 / 125 | 206 | 0 / 9 |

These figures and [those of the faults](#the-faults-at-049aa906) are from one preload, of under six minutes. In the cold start, the calls that timed out were mostly on the node of the hottest partition,
which has 13,700 calls/s. Why renewals waited there, although they have priority, is not known; nor why 14 leases were lost with the manager leader's machine.
A second cold start of the clients, on warm gateways and nodes, failed nothing. The full disk refused puts until its primaries were handed over.

The second floor and the rebuild have no result: their start times left too little time for the previous run's collection, and the collector counted one run's archives as the next one's.
It now checks the run of each archive.

### The faults at 049aa906

| Fault | Longest call, ms (target 1,000; zone 2,000) | Failed calls / leases lost |
| --- | --- | --- |
| None | 885 | 0 / 0 |
| A machine dies for 15 s | 2,294 | 0 / 0 |
| A gateway dies; pauses | 1,098; 1,155 | 0 / 0 |
| A node pauses; syncs take 100 ms | 938; 688 | 0 / 0 |
| A disk fills at once | | 141 refused / 0 |
| The manager leader's machine dies | | 0 / 14 |
| A zone is cut off for 20 s | 4,719 | 0 / 0 |
