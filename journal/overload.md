# Overload

[The results](earlier-figures.md#overload) have the method. Figures here are single runs of `bench/stress` on ten cores of a machine that
ran other benchmarks on its other cores and on the same disk. Versions were not alternated.

Overload has to become refusals before it becomes delay, because a delayed heartbeat is a failover and a delayed renewal is a lost
lease. These places turned it into delay.

## The event loop (6db4c2b)

A node evaluated up to 256 KiB from every socket in one iteration. `CallScheduler` now evaluates for at most 25 ms, serves connections in
turn, and refuses once a backlog has lasted 500 ms. Renewals skip its queues. The measurements of this change were lost.

## The commit backlog (606769c)

Evaluating a write is cheap and committing it is not, so the backlog moved into the log. Its limit of 64 MiB is 110,000 records, or
about 8 s on a node with one core, and a renewal is a record behind them. `CommitBacklog` limits it by time instead.

`overload-2000`, one core per node:

| Limit | Goodput, puts/s | Leases lost of 2,000 | Renewal p50, ms |
| --- | --- | --- | --- |
| 64 MiB | 42,800 | 874 | 1,286 |
| 250 ms at the last interval's commit rate | 35,200, down to 7,100 in one second | 0 | 328 |
| 500 ms at the decaying peak of that rate | 50,100 | 0 | 877 |

The second row offered less than half the load of the others, because it also refused the closed loop that finds the peak. It fed
back on itself: when one commit takes longer than the target, a smaller limit lowers the rate, which lowers the limit.

## Feed readers that fall behind together (606769c and its parent)

[One `factory` run](throughput.md) never recovered from a disturbance. Live readers share each frame, but a reader that fell out of
the window read, encoded and compressed the log by itself. Sixty of them need sixty times the write rate from one thread, so they
stayed behind at a load that the node otherwise carries. `BacklogFrames` keeps those frames, and ends each read at the boundary of
another, so that readers at different indexes meet.

| `catch-up-60`: all readers stop for 20 s | Caught up | Log reads |
| --- | --- | --- |
| Before | Not within the remaining 29 s | 49,879 |
| After | In 15 s | 17,454 |

That run itself was not reproduced; this case reproduces its symptom. Reading the code also found a gap: when the encoder was
overloaded, a slow reader's queued frames could be dropped after later records had been queued. The client's continuity check then
stopped the reader. `FeedFanOutTest` covers both.

## The client (74f0256)

In a burst of `factory` that saturated the generator, the clients lost 1,238 of 1,800 leases. Every 100 ms each client
renewed a route watch for each of its 65,536 stalled calls, and its responses got no more of the event loop than one of the feed streams.
With one watch per partition and priority for responses it lost none. The two changes were measured together.

## 2,000 clients

`overload-2000` still lost 31 to 64 leases. The guess was that refusals cost too many packets, and that clients should refuse locally.
A temporary log of each node's backlog and tick intervals showed that a renewal could wait for over 6 s while the whole backlog was
worth 1 s. Four causes were found, and only the first had been guessed.

| Cause | Change | Commit |
| --- | --- | --- |
| A packet costs more than the calls in it | `RequestPacer` collects a client's calls for half of the node's response time | 42275ec |
| One quiet interval lifted the limit of `CommitBacklog`, and the backlog then grew to 38 MB, or 3 s | The limit stays until the backlog is below a quarter of it | 826f87b |
| A saturated link to a peer resumed its streams in a fixed order, so the last partitions starved | Blocked streams wait in a queue | fd32b8d |
| With epoll, Netty accepted one connection per loop iteration, not the configured 256. Calls on new connections to a busy node waited for 10 s | `respectMaybeMoreData(false)`. The managers had the same fault | 5171b1c |

One run each of 232,000 puts/s for 12 s, on cold nodes with one core:

| Version | Goodput, puts/s | Leases lost | Evictions | Renewal p99 | Longest call of the warm-up |
| --- | --- | --- | --- | --- | --- |
| Pacing alone | 47,700 | 15 | 42 | 3.6 s, and some failed | 10.7 s |
| All four, and [the eviction changes](eviction.md#busy-secondaries) | 58,000 | 0 | 0 | 2.4 s | 1.4 s, but 1,615 calls were refused |

So pacing alone was not enough, and its own gain is not established. The other three were measured together; each has a test that fails without it.

Three alternating runs each of `overload-2000`, which include all other changes between the two commits:

| Commit | Goodput, puts/s | Of the peak | Leases lost | Renewal p99 |
| --- | --- | --- | --- | --- |
| 91207e9 | 35,400, 47,900, 52,900 | 58, 74, 80% | 109, 30, 19 | 5.3 s or more |
| 7dcac36 | 93,000, 80,100, 87,200 | 143, 118, 138% | 0 | 1.5, 3.3, 1.4 s |

With only these four changes (fd32b8d), one run had 51,800 puts/s, 89% of the peak and no lost lease. The rest of the goodput came from later commits, or is noise.

Holding calls back was chosen over refusing them locally. It adds no refusal, so R10 is untouched, and it also works where the queue is in the
network and the node refuses nothing. One fast response ends it, and 16 held calls are sent at once, so a blocked partition or a
pipelining client is hardly affected. A renewal or release sends the held calls ahead of itself.

Not built: a node that stops reading sockets, because a renewal arrives on the same socket as the bulk calls.

## Wrong guesses and open points

- **The first runs measured the generator.** With 2,000 clients on two event loops it saturated before nodes with two cores did, and with
  four clients it reached 1.8 to 2.5 times their peak. The overload cases now give each node one core.
- **Allocation stalls were not reproduced.** On many machines a bulk load [stalled ZGC for 0.5 s](scale.md#preload). Here it caused no
  stall on two cores, and one of 48 ms in three runs on one core. But the heap was up to 89% full with the collector running continuously, so the margin is
  small. Refusing bulk writes when the heap is nearly full was not built, because nothing here could have tested it.
- **Renewals still wait behind the commit backlog,** for up to 4 s on a node with one core, of which the collector and the compiler take up to half.
  A lease with a period below about 6 s would be lost there.
- **Fenced writes to hot keys starve.** A fenced write outside its lock's partition retries until the key is unchanged for a round trip, and
  the client's later writes of that key wait behind it. Whenever latency is raised, a few `factory` calls therefore take seconds, up to their
  timeout. The longest put then equals the longest remote fenced put. A cure needs a condition that only fenced writes break, and so a new row format.
