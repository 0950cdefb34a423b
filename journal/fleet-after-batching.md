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

Commit e9d0a023, with 80 GB, 1,920 clients and 56,000 operations/s. The cluster was held for 47 minutes, or 74 core-hours. **Every figure is from one run.** `tenure check` found no violation in any.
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

Only 150 nodes have Vorhaven's hottest partition, its 12,000 clients and 38 gateways, and the chance that some of 75 servers is starved at any time. The faults last ran there at 049aa906, and a rebuild, a growth and a power loss never.
Which rows of the brief's table are met: the cold start, ten calm minutes, each fault, a destroyed machine, a power loss, 1,000,000 operations/s, and growth by 20%? The 15 spare machines are added only for the last.
