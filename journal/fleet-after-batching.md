# The fleet after the changes to health, peers and placement

## Questions for 24 machines

One machine has no network delay, no machine that is slower than the others, no real power loss, and no room for 24 nodes with the full size's data per node.
The faults last ran on a fleet at 81454e76, before heartbeats, the classifier, record ages, shared peer connections, pacing and placement by bytes.

1. Do real delays and starved machines still cause evictions, lost leases and feed lag, while calm and under `faults`?
2. Does placement by bytes rebuild a destroyed machine within 3 minutes, and finish a growth, with 3.3 GB of data per node?
3. After a power loss that drops unsynced writes, is every acknowledged write there, and when is latency calm?
4. Why does a loop wait for a CPU beside idle cores?

The smallest cluster that answers them is the example inventory: 12 servers, 3 spares, 6 workers and 3 readers. Only if they are clean does the full size follow.

## Results on 24 machines

Commit e9d0a023, with 80 GB, 1,920 clients and 56,000 operations/s. The runs took 47 minutes, or 74 core-hours. **Every figure is from one run.** `tenure check` found no violation in any.
One server lost up to 1.7 of its four cores to the hypervisor for minutes at a time, and another for one minute.

| Window | Get p50 / p99, ms | Put | Longest call, ms | Failed calls / leases lost | Evictions |
| --- | --- | --- | --- | --- | --- |
| Floor with confirmed reads | 11.2 / 438 | 13.3 / 484 | | | |
| Cold clients, 30 s | 17.2 / 88 | 19.8 / 91 | 1,032 | 0 / 0 | 0 |
| Calm, 120 s | 13.2 / 70 | 15.4 / 77 | 1,786 | 0 / 0 | 29; 81454e76 had 665 in 240 s |
| A machine dies; a node pauses | | | 1,114; 1,098 | 0 / 0 | |
| A gateway dies; pauses | | | 831; 799 | 0 / 0 | |
| Slow syncs; a full disk | | | 518; 1,638 | 0 / 0 | |
| **Then the manager leader's machine dies** | | | Over 17,000 | **24 / 19** | |
| **Then a zone is cut off** | | | Over 25,000 | **1,360 / 172** | |
| A machine is destroyed: three replicas 160 s after the rebuild's start | 18.7 / 131 | 22.1 / 140 | 2,703 | 0 / 0 | 406, with the destroyed replicas |
| Growth by 25%, done in 237 s | 20.5 / 109 | 23.7 / 114 | 2,916 | 0 / 0 | 282 |

**The lost leases came from the full disk, 20 and 65 s after its end.** During those 15 s its two nodes discarded 75 of their 164 replicas, and afterwards they downloaded snapshots even of the replicas that they had kept.
So a quarter of the partitions had two copies for minutes, and the next fault left them with one. A suspended replica now replays its missed records if they are under a quarter of its state,
and keeps its data for as long as copying the node's replicas would take.

| Option for the discard | Verdict |
| --- | --- |
| Never discard | A node that is suspended everywhere gets no deletion, and stays full |
| Discard only if the primary's replica has shrunk | Exact, but the request would have to carry a size, and a node that is too small would never make room for a partition that needs it |
| Wait as long as the copy would take, at most 5 minutes | Chosen. It at most doubles the time with two copies, and a small node behaves as before |

- **The calls of over 2 s in the rebuild and the growth** were at times when the starved server was slow but not yet suppressed, as far as the slow-call logs show. It was suppressed eight times, mostly for 30 to 45 s. As a primary it also evicts healthy peers.
- **A real power loss** (1% of the data, because only a small volume drops unsynced writes) lost no acknowledged write. The first call succeeded 16 s after the power's return, and the full rate after 19 s.
  Calls failed until 52 s, because cold JVMs met a backlog of 30 s. 883,815 calls failed and 2,353 leases were lost; the servers were off for longer than a lease.
- **Why loops wait for a CPU:** a loop wakes 4,200 times a second for 2,150 calls, and waits 80 µs each time. A thread that only sleeps waits 55 µs on the same machine, and 2 on an idle one. So the wait follows the number of wake-ups, and is no delay of milliseconds.
  A get spends 6.6 ms in its node, and a round trip between two kernels takes 2.8 ms at p50 and 19 at p99.
- **At three times the load,** with the [readers' new catch-up](feed-catch-up.md), a host's nodes in one process and 1% of the data, the feed's lag p99 was 279 ms, against 21 s at 81454e76. Gets took 36 / 130 ms.
  Its first 30 s, on cold servers, failed 8,392 calls and lost no lease.
- The first run of `rebuild` destroyed nothing: three commands on the busy collector took longer than the 10 s that the servers allowed for naming the machine. They now wait for the name.

## Question for 10 machines

Does `faults` lose no lease with that fix, and with a host's nodes in one process? It needs full replicas and real disks, but only six servers. The full size follows only then.

**It lost none, and failed no call,** in one run of 22f56145 (9 core-hours). The longest call was 1,040 ms, when the manager leader's machine died, and 827 ms in the zone cut.

## Questions for the full size

Only 150 nodes have the real hottest partition, 12,000 clients and 38 gateways, and the chance that some of 75 servers is starved at any time. The faults last ran there at 049aa906, and a rebuild, a growth and a power loss never.
Which targets are met: the cold start, ten calm minutes, each fault, a destroyed machine, a power loss, 1,000,000 operations/s, and growth by 20%? The 15 spare machines are added only for the last.

## Results at full size

Commit c76392a3 on 129 machines, and 144 for the last two runs: 50 minutes, or 465 core-hours. [Performance](../docs/performance.md#fleet) has the table. The order was preload, floor, `calm`, `faults`, `rebuild`, `zone`,
1,000,000 operations/s, `growth` and `power`, so the last three lacked the destroyed machine. That commit still pinned the loops of a shared process, which [was slower on one machine](large-machines.md).

| | e1ebfea0 | c76392a3 |
| --- | --- | --- |
| Cold start: failed calls / leases lost | 46,097 / 4 | 0 / 0 |
| Calm: get p50 / p99, ms; the floor's p50 | 26.5 / 126; 12.0 | 28.0 / 162; 12.4 |
| A remote fence adds to a put's p50, ms | 21 | 12 |
| The median server's nodes: cores; packets per call | 1.02; 4.4 | 0.96; 4.4 |
| Evictions in the preload; per calm minute | 658; 7 | 134; 2 |
| About 1,000,000 operations/s, with its first 30 s: failed calls / leases lost | 3,389,440 / 1,069 | 53,734 / 0 |

**Sharing connections and flushing once per peer gained nothing here.** A node still has 16 peers and too few calls for each to merge frames. On 24 machines the same load per node was 1.2 times the floor, and here it is 2.2.
A request spends a mean of 12.8 ms in its node, against about 7 on the one node that I sampled there. A gateway has 150 node connections instead of 24. Neither difference was isolated.

### What failed

1. **The first zone cut lost 485 leases, all on one of 38 worker machines.** Its generator was already 20 to 30 ms late, with calls of 1.3 s, before the cut; I did not read its steal time. It completed almost nothing for 15 s, and stayed seconds behind for 15 more.
   The managers had replaced the primaries 0.7 s after the cut. But 2 to 4 s *after* that, the two gateways that I looked at ran their loop at 0.87 cores while they sent an eighth to a quarter of their usual packets, and their compilers were busy.
   The second cut, on gateways that had met one, lost nothing, and its longest call took 2.5 s. So deoptimized recovery code is the first suspect.
   A profile of the second cut had only 140 samples, and no dominant frame: starting channels 12%, closing them 8%, and encoding route updates 8%. `MapUpdateCache` holds eight base versions and is cleared when full, so 316 clients at different versions miss it.
2. **The manager leader's death stalled calls for 5.2 s.** There were four elections within 4 s. The managers share four cores with two nodes, and the cause of the repeated elections is not established.
3. **At 1,000,000 operations/s the gateway's loop is saturated:** it ran for 0.61 of the time and waited for a CPU for 0.39, beside the generator. 24,000 of the failures were waits of 30 s for contended locks, and 11,600 were acquisitions.
   The feed's lag had a p50 of 191 ms and a p99 of 27 s, so some readers fell behind and most did not. One server lost 1.4 cores to the hypervisor, and its requests took 170 ms against the median's 28. 2,000,000 was therefore not tried.
4. **Power loss.** On one server, the nodes' JVM started 8 s after the manager's, the stores opened in 14 s, and the nodes registered 14 s later still, although their own manager had long been current. They reported no leader meanwhile.
   Calls resumed 20 s after the power's return, and still failed 60 s later, while the cluster served up to 670,000 a second of backlog. The growth had not fully ended when this run began.
   The next steps are to find why registration waits under a storm of clients, and to stop spending capacity on calls that are about to time out.

### Wrong guesses

- I expected the pacing to act on these machines. The loops' wait per wake-up is just under its threshold.
- I expected one bad server to cause the lost leases. It was one bad *client* machine, and its clients stayed on their own gateway although two others were configured.
