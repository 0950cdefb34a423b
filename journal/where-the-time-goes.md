# Where the time goes at full size

## Question

Before any speed work is chosen: at the full size (150 nodes, 500 GB, 12,000 clients, 350,000 operations/s), how far is each phase from the
machines' limit, do the machines compute, send or wait, and why are the slowest ones slow? At what load does the cluster break, and where?

One machine cannot answer this. It holds 40 nodes with 0.2% of the data, has no network delay, and has no machine that is slower than the others.
The only earlier run at this size predates confirmed reads and recorded only means over all machines.

## Method

Commit e1ebfea0 ran [the campaign](../docs/fleet.md) at full size with TLS and `retention_bytes=512MiB`: 75 servers with two nodes each, 38 worker machines with a gateway each,
15 reader machines and a collector. All are virtual machines of four cores, whose speeds differ by up to two times, and whose network is a tunnel that uses their own cores.
The order was `start`, `preload`, `floor`, `stages --duration 180`, and `calm --duration 45 --scale 3`. It took 20 minutes, or 172 core-hours. **Every figure is from one run.**
The shares of time are from the kernel's counters for each machine and thread, sampled every 2 s.

## The table

| Phase | Limit | Half | 90% | Last | Where the time goes on the median server, of 4 cores | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start, until a server's nodes are ready | About 3 s | 18.6 s | 21.2 s | 31.2 s | Not sampled | Not established |
| Preload of 912 million keys, per generator | 120 s | 291 s | 295 s | 297 s | Computing 1.43, kernel and sending 1.27, stolen 0.17, waiting for the disk 0.09, idle 0.98. The disk is busy 29% of the time | No tail: every generator writes to every node, so all go at the pace of the slowest. One server had a mean request of 478 ms against the median's 18, with 0.5 stolen cores and syncs of 5.9 ms against 1.3 |
| Cold start of 12,000 clients, until a worker machine's p99 is calm | About 1 s | 20 s | 21 s | 32 s | Not separated | Four of 38 worker machines had all 46,097 failed calls, and one had all 4 lost leases. Their generators ran up to 109 ms late |
| Calm at 351,000 operations/s: a worker machine's p99 | See below | 97 ms | 129 ms | 146 ms | Computing 0.75, kernel and sending 1.62, stolen 0.15, waiting for the disk 0.08, idle 1.34 | Slower machines. The four slowest servers (mean request 23 to 36 ms, median 14) lost 0.9 to 1.6 cores to the hypervisor, at ordinary request rates |
| 1,051,000 operations/s: a worker machine's p99 | No floor was run | 387 ms | 618 ms | 954 ms | Computing 1.05, kernel and sending 1.58, stolen 0.14, waiting for the disk 0.07, idle 1.12 | More work: two of the three slowest servers had 2.6 and 5 times the median's requests. The third lost 0.7 cores |

| Single calls while calm, ms | Typical (p50) | Slowest 1% (p99) | Floor, p50 / p99 | p50 over the floor's |
| --- | --- | --- | --- | --- |
| Get | 26.5 | 126 | 12.0 / 141; unconfirmed 4.2 / 57 | 2.2 |
| Put | 29.3 | 135 | 13.5 / 151 | 2.2 |
| Fenced put in another partition | 50.2 | 187 | 19.8 / 206 | 2.5 |
| Renewal | 27.5 | 130 | As a put | 2.0 |
| Feed lag | 94 | 225 | | |

How the limits were counted:

- **Start:** the fastest time in which these machines have touched a node's heap ([earlier run](fleet-campaign.md#power-loss)).
- **Preload:** a server stores 20 GB, once in the journal and once compressed to half, at the 245 MB/s that these disks write. It wrote 47 GB instead of 30.
- **Cold start:** an estimate of a few round trips for each client's connection and map, without any compilation.
- **Calls:** `floor.c` on the same machines a minute earlier, with the same rate and message pattern, but no TLS, gateway or skew. It ran right after the preload, beside the idle nodes, and its p99 is no better than Tenure's, so it gives no ratio.

## What a calm call waits for

| Path of a probe | p50, ms | Adds |
| --- | --- | --- |
| A round trip between two kernels | 4.2 | |
| A direct get | 18.0 | 13.8: the confirmation's round trip to the slower of two peers, and four passes through event loops. A request spends a mean of 14.2 ms inside its node |
| Through the gateway | 21.6 | 3.6 |
| The workload's get | 26.5 | 4.9, in the generator's process. Its lateness is 0.1 |
| A direct put | 20.7 | 2.7 over a get, of which a sync is 1.1 |

| The median server, for 4,680 operations/s | Running, cores | Waiting for a CPU, cores |
| --- | --- | --- |
| Two event loops | 0.66 | 0.67 |
| Two journals | 0.14 | 0.25 |
| Feed, store, collector and compilers | 0.19 | |
| Both nodes, of which 0.40 in the kernel | 1.02, or 218 µs per operation | |
| Everything else, mostly the tunnel | 1.35 | |

It sends 20,400 packets a second, or 4.4 per operation, and syncs 1,160 times, for about 3.4 records each.

## Conclusions

**The machines mostly wait, so the coordination must change before the code's cost matters.** A third of the cores is idle, and the disk is no limit in any phase.

1. **A loop waits for a CPU as long as it runs, although 1.4 cores are idle.** Every hop pays that. Whether the cause is the slow wake-up of a halted virtual CPU, the tunnel's threads, or two nodes' `AffinityPolicy` on four shared CPUs was not established. It is the first thing to measure.
2. **Packets cost more than the store's logic.** The tunnel takes more CPU than both nodes. At three times the load a server sent only 19% more packets, and its nodes took 96 µs per operation. So the cost is per iteration and per peer, and fewer, larger frames are the remedy.
3. **The confirmation nearly triples even the floor's get,** from 4.2 to 12.0 ms, and a remote fence adds 21 ms to a put where the floor needs 6. Each round trip that is removed gains more than any saving of CPU.
4. **The preload goes at the pace of one slow server.** The manager suppressed that server's nodes again and again, which accounts for all its suppressions in the run. The preload had 658 evictions and 321 handovers, and one `tenure status` got no answer from that server within 10 s.

## Health and the limit

| Window | Failed calls | Leases lost | Evictions | Handovers | Partition-seconds with three replicas |
| --- | --- | --- | --- | --- | --- |
| Cold start, 30 s | 46,097 | 4 | 0 | 1 | 100.00% |
| The same at 049aa906 | 7 | 134 | | | |
| Calm, 180 s | 0 | 0 | 21 | 0 | 99.97% |
| Calm at 049aa906, 600 s | 0 | 9 | 3,478 | 4,478 | |
| Cold start at three times the load, 30 s | 3,353,701 | 1,069 | 0 | 0 | 100.00% |
| Then 45 s at 1,051,000 operations/s | 35,739 | 0 | 22 | 0 | 99.98% |

`tenure check` found no violation in the calm run. For the last run only the generators' own checks finished, and found none.

- **The cold start's failures were a regression.** The only cause that the generators printed for them was the new `StartDelayShedder`, which sheds the calls that wait for a late client loop. Cold JVMs are that late below capacity.
  It stays for now, because it may be what lowered the lost leases from 134 to 4, and its own gain was never measured. The better mechanism would let renewals pass the loop's backlog of new calls, and shed nothing.
- **At three times the load, three things break, and the servers' CPU is none of them.** The feed's lag p99 was 40 s, with about one idle core on both the readers and the servers. 14,714 of the failures were waits of 30 s for the 200 contended locks,
  whose hand-over takes several calls of 130 ms. The rest were shed by clients, for their own loop or for the server of the hottest partition, which had 63,000 requests a second.

## Wrong guesses

- I expected the preload to be bound by the disks. They were busy 29% of the time.
- I expected a long tail among the machines. In calm the slowest server's requests took 2.5 times the median's, and the median is the larger gap.
- The report first averaged the rate over the seconds after the run too, and showed 331,000 operations/s. The rates above are those of the measured seconds.
