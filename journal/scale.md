# Running on many machines

[At scale](earlier-figures.md#at-scale) has the results and describes the machines. This is what was tried on the
way. Unless stated, a figure is from one run of `factory` on 18 nodes at scale 0.12 with 1,440 clients and 60 readers.
Versions were not alternated, so small differences mean nothing.

## The network sets the latency

With 12,000 separate clients, each sends 29 requests/s to 150 nodes, so every request is a packet of its own. The
machines' network is a tunnel in user space. At about 30,000 packets/s it took 1.1 to 1.8 of a machine's four cores,
while both nodes together took one.

| Tried | Result | Kept |
| --- | --- | --- |
| A least duration for an event loop iteration, in nodes and clients, switched within one run. It also paces flushes and syncs | Put p50 was 17 to 21 ms without it, 15 to 19 at 0.5 ms and 20 to 21 at 2 ms. The 1 ms step met a compaction. At 2 ms the loops took a quarter less CPU, and the tunnel about the same | No |
| One node on each two-core machine | Put p50 13 ms against 15, with a p99 of 54 ms against 33 in calm seconds. A hot node has no neighbor's cores to borrow | No |
| Feed batches of up to 100 ms with many readers | The generators fell from 7.0 to 5.7 cores and put p50 from 19 to 15 ms, together with the change to ZGC. Feed lag p99 rose from 96 to 189 ms | Yes |
| Touching the heap at start-up | The first access to a page took up to 12 µs. G1 pauses during a preload fell from 70-340 ms to 40-70 ms, together with huge pages and a smaller row cache | Yes |

The wrong guess was that wake-ups were the cost, and that pacing would pay. Pacing cannot merge packets that go to
different connections.

## Preload

Single puts loaded 20,000 keys/s per machine. Transactions of 96 keys in one partition load 35,000. Partitions are
loaded 1,024 at a time so that compaction does not rewrite the finished ones; that was not measured separately.

A closed loop at saturation makes ZGC stall allocations for up to half a second on two cores, and with default
timeouts that failed over about ten nodes of 50. The 500 GB load therefore used the parallel collector and long timeouts.

## Restarting everything under load

Safety held from the first run, but the cluster fought itself. Every JVM is cold, and every client has a backlog and
no connection.

| Seen | Change |
| --- | --- |
| Overloaded nodes reported and evicted each other | `Timeouts` stretches both timeouts when the median peer or the node itself is slow |
| Each stalled call polled its partition's secondaries, so each client fetched each map version from every node | `RecoveryBudget` allows two polls at a time |
| Each client retried every dead node at least once a second | Ten reconnects per second per client, until one succeeds |
| Opening all connections at once delayed the handshakes past their timeout | Four handshakes at a time |
| With the first three changes, 50 nodes still had 81 failovers of nodes with a live manager link. Two false failures block a partition, and its repair is not throttled: 1,133 moves started, and the copies kept the cluster overloaded for over 70 s | During an outage the manager tolerates 4 s of suspicion, and waits 30 s before it repairs |

The wrong guess was that stretching the timeouts would be enough. The nodes that warm up first see short delays, and
two of them suffice to depose any other.

## Probes that cause the stall

The first run of route watches on 150 nodes with 12,000 clients was calm at 350,000 operations/s for 20 s. Two small
disturbances then did not end.

| Disturbance | Effect |
| --- | --- |
| The first scrape of every node's `/metrics`, which took about a core-second per node | Four of 40 generator machines went from 35,000 to 60,000-76,000 packets/s, and lost leases for 150 s |
| A destroyed machine that happened to hold the primary of a hot partition | After 100 s, half of the generators had a p99 above 20 s, and 3,000 connections/s were reopened |

Reading the client explained both; the packets were not classified. A call that was 250 ms old caused two watches, and
then a probe to each of three replicas every 300 ms. If all 12,000 clients wait for one partition, that is 40,000 probes/s
per replica. After 2 s of silence they all reconnected. On a slow client machine every call did this.

Now the stall threshold follows the client's median response time, the primary is checked a quarter as often unless a
renewal or a lock waiter needs it, and watched secondaries a sixteenth as often. The three changes were measured together.
Afterwards a hot node that was 4 s behind caught up by itself, twice, and reopened about 30 connections/s. The cost is that an
ordinary call gives up a silent connection after 8 s instead of 2.

The threshold has a cost too, found afterwards. In `LargeClusterTest` at 1,000 nodes, a burst of 16,384 puts takes 278 ms and raises
it, so a silent node delays the burst to 1,225 ms. With the threshold fixed at 250 ms it took 413 ms; that run then failed the next
limit, with 3.6 s against 3 s for a silent zone. [Both are fixed](large-clusters.md#a-burst-at-1000-nodes).

The hot node still fell behind each time the rate first reached its peak. Draining its neighbor lowered put p99 from 110 to about
80 ms. [Relayed gets and weights by host](hot-keys.md) came of that.

## Snapshots that never finished

After that destroyed machine, false failures of the two remaining replicas made 24 partitions look blocked, so each got a
second learner. One primary then sent about 40 snapshots of 120 MB, which shared 64 MB/s and would all have finished after
more than a minute. Its machine was overloaded and failed over every 10 to 60 s, which restarted them all. For three
minutes under load none of these partitions was repaired.

`UploadQueue` now sends four large snapshots at a time. The stuck repair ended, without load, at about the restart that installed the change,
so it does not show the gain. A later rebuild of 164 replicas under load took 87 s, on other machines.

## Clocks, and a false violation

`tenure check` first reported 16 overlapping holds and one non-linearizable key in the calm run. The in-run checks had found
nothing. A separate exchange of timestamps showed that the generators' clocks differed by up to 91 ms, against the
assumed 50. The two extreme machines were also the most frequent in the overlaps, of which the longest was 71 ms.

With 100 ms one report remained, and it was the checker's bug. It took the order of two grants from their reply times, and
tested only whether that first hold had ended in time. Here the hold with the later reply had the lower token, and was
released within the clock error of the other's grant. The check now allows exactly that. With it the same history passed.

## Power loss on 178 nodes

The manager leader was elected 8 s after the power loss, and 81 nodes registered in the next 20 s. The others logged no leader
and no error for 37 s, and then registered within 4 s. The leader accepted [one connection per loop iteration](large-clusters.md#nodes-that-never-reach-the-leader).
With 15 nodes every partition served within 18 s.

## Connections after an outage

TCP doubles the delay of each retransmission. A connection with unacknowledged data therefore stays silent for up to the length of an outage after
its end, and an ordinary call waits 8 s before it gives one up. That was inferred from the waits after a node's return; no socket was examined. A client now reopens
a connection on its next use if a frame has been unanswered for 2 s, and the node was down or lost a primary meanwhile. The longest wait after a silent
machine's return fell from 6.0 to 1.6 s, together with a faster accept loop. The first version relied on the map alone, and left waits of 6 s on 24 nodes.

## Growth saturates the new nodes, and then the old ones

Six nodes joined 24 under load, with replicas of 30 MB. The first run overlapped a rebuild and had more clients, so the rows compare only roughly.

| Version | Failovers of new nodes | Degraded partitions in later samples | p99 of most seconds |
| --- | --- | --- | --- |
| Only senders are throttled, and a new node gets primaries at once | 3 | Up to 110 | 200 to 1,100 ms |
| A receiver waits four sync latencies per MiB, and gets no primary for balance while it receives | 0 | Up to 23 | 200 to 500 ms |

The two changes were measured together. The receivers still used 3.5 of 4 cores, so the pacing is weak. Ingesting sorted files instead of rows was not built.

The wrong guess was that this covered the problem. With replicas of 120 MB on 150 nodes, every node that failed over in the rebuild and the growth was an old one, and most of those in the
rebuild were in zones that received nothing. So senders stall, for 500 ms or more. The rehearsal's replicas took half a second to send, which hid it.
Allocation stalls at 64 MiB/s are the suspect, as in the [preload](#preload), but no pause was recorded. The next section confirms it.

## Large chunks stall the collector

In the logs of 150 nodes, the first senders fell silent about a second after the rebuild began. Mostly one node of a machine did, while that machine had an
idle core and few retransmissions. That pointed at the process, and not at the disk or the network.

Three separate clusters of 18 nodes then ran `factory` at scale 0.12 side by side, with GC logs, heaps of 1.5 GiB, full row caches and replicas of 120 MB. Four nodes were added
and drained in turn. An episode is a node that its peers report as lagging. With the old code, 26 of 31 episodes coincided with an allocation stall of that node's event loop of 100 ms or more.

Young collections ran back to back, and many ended with about 32 MiB more in use than before. The heap filled until an old collection ended, after 1 to 3 s.
ZGC puts objects above 256 KiB on pages of 32 MiB, and a chunk passes through several such buffers. The inference is that each collection promoted one nearly empty page; pages were not traced.

| Variant | Cluster | Event | Stalls of loops | Longest, ms | Evictions | Failovers |
| --- | --- | --- | --- | --- | --- | --- |
| Chunks of 1 MiB | A | Drain, while the load started | 12 | 443 | 33 | 1 |
| `SoftMaxHeapSize` at 75% | B | The same | 145 | 1,265 | 129 | 4 |
| That, and `rebuild_bytes_per_second: 24MiB` | C | The same | 74 | 706 | 98 | 4 |
| Chunks of 1 MiB | A | Growth, drain | 17, 40 | 939 | 65, 138 | 1, 4 |
| Chunks of 120 KiB | B | Growth, part of a drain | 0, 0 | | 23, 0 | 0, 0 |
| `MaxTenuringThreshold=4` | C | Growth, drain | 54, 42 | 685 | 94, 80 | 4, 3 |
| Chunks of 120 KiB (c1d7e72) | A | Growth | 0 | | 13 | 0 |
| Chunks of 1 MiB | B | Growth | 34 | 808 | 168 | 4 |
| Chunks of 120 KiB (c1d7e72) | C | Growth | 0 | | 14 | 0 |

The wrong guess was that ZGC started too late for a burst, and needed headroom. A soft limit only caused more young collections, and a lower rate did not cure that.
Small chunks cut the young collections of a growth from 500-800 to about 200. A first growth measured nothing, because the load had ended.

No request failed in any variant, so the failed requests of 150 nodes were not reproduced, and that size was not run again. What remains:

- A growth took 131 s or more instead of 68 to 88 s, because each chunk takes a round trip. Several chunks in flight would recover that, and were not built. A rebuild was not timed.
- A blocked partition's snapshot keeps chunks of 1 MiB, so its repair is as fast as before and can still stall a node. So can values above 256 KiB, presumably.
- Near the end of each growth, with either chunk size, a new node lagged without an allocation stall. Calls waited up to 2 s. The cause is not known.

## The second run on 150 nodes

The first run was at 8495394 with f1c7f8b and f91f794, and the second at ba4d385, on other machines. Many changes lie between them.

| | First | Second |
| --- | --- | --- |
| Packets/s of the busiest server, and the mean | 70,000, 31,000 | 38,000, 31,000 |
| Calm: put p99, p99.9 | 190, 2,327 ms | 124, 389 ms |
| Calm: feed lag p99, p99.9 | 244, 2,146 ms | 358, 7,569 ms |
| Calm: evictions | 248 | 58 |
| Calm: leases lost, with the warm-up | 742, at the hottest server | 406, all at one generator machine |
| An ordinary machine dies: longest wait | 0.8 and 1.0 s | 2.3 s |
| A hot partition's machine is destroyed | No recovery under load, in a run before that one | 2.1 s, no lease lost |
| A zone is cut off: leases lost, failed requests | 643, 2,900 | 731, 6,700 |
| Power loss: every partition serves | 53 s, with 160 clients | 28 s, with 12,000 |

The hottest machine is no longer special in a calm cluster. The zone cut is no better, although on 24 nodes the same fault, with the hottest primary in that zone, lost
no lease. Three machines were congested: the hottest server at 64,000 packets/s, another at 60,000 and a generator at 82,000. The hypervisor took 0.56 to 0.75 cores
from each, against a mean of 0.12 for servers and 0.26 for generators. Their extra packets were not classified; retransmissions were 5,000 to 13,000 per second.

Why a dead machine's stall doubled is not known. A reader was catching up at 500 MB/s meanwhile, relays add up to 500 ms, and clients now ration their watches.
The congested generator of the calm run also ran a round-trip probe of 200 requests/s. That machine generated no load in the fault run.

A new manager leader starts without weights. For about 10 s it gave the hot nodes ordinary primaries again, and then took them back.

## Runs that measured nothing

- One generator process per machine exceeded its limit of 20,000 open files, which looked like stalls of 8 s and lost
  leases. Each machine now ran three.
- A closed loop of uniform keys without readers gave 323,000 operations/s on 15 nodes and 680,000 on 50. The run on 147
  nodes had stalls of 10 s at about 800,000 and was ended early; it used the 500 GB store, so it does not compare.
- With a ramp-up of 20 s on cold JVMs, 50 nodes lost 19 leases. Later runs took 75 s or more.
- Uniform keys with 60 readers on 16 nodes saturated the four generator machines at 75,000 operations/s.
