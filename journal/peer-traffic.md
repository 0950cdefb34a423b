# What two nodes send each other

## Problem

At 150 nodes an operation cost 4.4 packets ([the profile](where-the-time-goes.md)), and on three nodes the event loop spent 38% of its time in socket calls.
The plan was one append frame, one acknowledgement frame and one connection per peer, and reads that any later message of the peer confirms.

The least that R1 and R8 allow is four segments per operation: a request and an answer for each of two secondaries. Only batching goes below that, and it needs
two calls for one peer in one iteration. A pair of 150 nodes has one every 30 ms.

## Method

`bench/packets` runs `factory` on nine nodes and reads each socket's counters. `--scale 0.0033` gives a pair the rate that it has among 150 nodes, and `0.0125` that among 40.
The builds ran side by side on seven cores each of a busy machine, in plaintext. Counts are per operation, between nodes only, and from one run unless a range is given.
A slower loop batches more, so rows with different latencies do not compare.

## Segments

| Build | 150 nodes: data + bare ACKs | 40 nodes |
| --- | --- | --- |
| 974cac74 | 5.57 + 1.16 | 3.33 + 0.56, with a get p50 of 12 ms |
| Commit notices and samples from reads, on two connections | 4.60 + 1.08 | 3.76 + 0.33, 2 ms |
| The same, always on one connection | 4.43 + 1.19 | 3.65 to 3.76 + 0.77 to 0.79, 2 ms |
| Two connections, with delayed acknowledgements kept on | 4.45 to 4.58 + 0.73 to 0.77 | 3.49 + 0.35, 5.5 ms |

- **Samples of a peer's delay.** A link sent a ping of its own about every 75 ms, unless a read caused one in the same tick. Now any ping in the sample's window serves.
- **Commit notices.** A partition with few writes sent each secondary a whole append to announce a commit. On a connection that was written in half of the last 16 ticks, the index now waits for the next write, for 60 ms at most.
  An idle connection, a learner and a partition on the shared clock keep the append, whose time they need.
- **One connection is worse at low rates.** I expected fewer bare acknowledgements, and first shared every connection. But Linux acknowledges the second small segment in a row as soon as it is read,
  and a pong followed by the peer's own ping is such a pair. A script with two sockets confirmed it: 0.51 bare ACKs per exchange at 120 exchanges a second, against 0.15 on a connection for each direction.
  An idle link's lost ping also delayed the other direction's acknowledgements by a retransmission timeout, which a simulated freeze showed.
  So a link counts the iterations in which both of its connections have output, and moves only once that is 400 a second (`ConnectionSharing`). It does not move back, because that needs a new TLS handshake.
- **Delayed acknowledgements.** Once an acknowledgement has waited 40 ms in vain, Linux acknowledges the next response at once. Clearing `TCP_QUICKACK` before a write that follows such a pause prevents that, on every connection.
  In the script it gave 0.50 bare ACKs per exchange instead of 0.78, at 16 exchanges a second. Clearing it at every tick gave 0.56.
- **A move is a reconnection.** An ordered move without a restart needs three messages and buffers at both ends, and a mistake there lets a pong pass a revocation. The restart costs one round trip, once.

## Reads cannot be confirmed by any later message

`confirmation.rs` models R8 without clocks. A frame proves the primary's role only if its sender wrote it after the read began, and only an answer to a later request shows that.

| Rule | Result | Consequence |
| --- | --- | --- |
| A pong for a later ping | Safe | The rule in use |
| Also the acknowledgement of a later append | Safe | Not built: it waits for a sync, and the ping already shares the append's segment |
| Any frame that arrives later; the pong of a ping in flight | Stale read | |
| One secondary suffices | Stale read: the other one is promoted, and a learner replaces both | See below |
| A pong passes a revocation; an acknowledgement outlasts its connection | Stale read | A move restarts the link's streams |

One secondary would save 1.5 of the 4 segments. But the promoted replica cannot tell whether the other two are dead or cut off together. It would have to wait for one of them,
which gives up the recovery from two failures, or for a lease, which a joint freeze defeats. Both weaken a promise, so neither was built.
One ping in flight per link would save 4% of the pings at 90 a second and a round trip of 3 ms, by the formula for a gated queue, and double some reads' latency. It was not built either.

## CPU on three nodes

Shares of the event loop's samples with record ages, 82 partitions and TLS, one run each on a busy machine. The rates differ (25,000 and 15,000 per core), so they show only where to look.

| Code | 974cac74 | After |
| --- | --- | --- |
| Replication, peers and health, without the applying of records and the sockets | 12.7% | 7.6% |
| A pong, with the replies that it releases | 6.1% | 2.5% |
| Decoding and checking appends | 2.0% | 0.9% |
| Record ages, with their readings of the clock | Under 1% | Under 1% |

`bench/capacity --rates 17500 --counters` compared the connections, once each for 12 s on a busy machine. With the default threshold, all three pairs had moved to one connection under load, and no request failed.

| Per operation | Sends | Receives | Packets | The loops' µs | Put p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| Two connections, each written once per iteration | 0.51 | 0.50 | 0.71 | 25.2 | 2.5 / 11.3 |
| One connection, written once | 0.39 | 0.41 | 0.59 | 23.5 | 2.5 / 12.3 |

The CPU falls by 7% and the latency stays, because a pong then waits for the iteration's evaluation. A loop that writes its answers early saves no write, and its links do not move.

- **Each pong checked every partition that had a waiting read.** A reply queue now waits on one link, for one ping (`PongWaiters`). A queue per node would save one more check per read, but needs a second path for changes of membership.
- **One frame for all partitions was not built.** The time is in copying and checking the records, and in each partition's objects. The frames' headers and their dispatch are about 1%, and they already share one write.

## Holding a link's writes

At 2,400 calls/s per node, sockets take about 45% of a loop, and its logic runs from cold caches. No message can go without weakening R8, so the attempt was to merge more of them:
a link holds its pings and appends while a ping is unanswered, unless the connection is written anyway or a limit has passed. The commit "Try holding a link's writes until its pong" has it, and the next one reverts it.

Forty nodes on 25 CPUs of an idle machine, after 70 s. Variants alternated every 3 s within one run, three times each. CPU leaves out the compilers, which still took 2 to 4 cores. Packets include those of clients and readers.

| Loop period | One connection; hold; sync interval | p50 / p99 of all calls, ms | Loops; journals, cores | µs per operation | Packets per operation |
| --- | --- | --- | --- | --- | --- |
| Default | | 10.1 / 110 | 9.7; 2.7 | 147 | 4.4 |
| None | | 14.4 / 158 | 11.8; 3.1 | 168 | 4.4 |
| None | Yes; 4 ms | 11.1 / 88 | 11.8; 3.1 | 171 | 4.4 |
| 1 ms | | 12.2 / 125 | 9.6; 2.7 | 145 | 4.2 |
| 1 ms | Yes; 4 ms | 9.2 / 107 | 9.2; 2.8 | 140 | 3.8 |
| 1 ms | Yes; none; 2 ms | 6.1 / 131 | 9.2; 2.5 | 135 | 4.3 |
| 2 ms | Yes; 8 ms; 4 ms | 9.7 / 81 | 8.2; 1.7 | 120 | 3.5 |

- **The hold saves a tenth of the packets, and no CPU that can be told from noise.** On a network with round trips of 3 ms it would add up to one of them to each call, which was not measured. It was dropped.
- The period and the sync interval save more. But at 2 and 4 ms they miss 100 µs, and leave a fenced put no room for a p99 of 15 ms. **Both targets are missed.**
- These p99s are partly the generator's, which was 2 to 35 ms late.

A second benchmark ran the readers in their own process, with 22 CPUs for the servers and a ramp of 20 s. The compilers still took 7 cores at the end, so neither cluster was warm. One run each:

| Commit | p50 / p99 of all calls, ms | Loops; journals, cores | Failed calls | Evictions |
| --- | --- | --- | --- | --- |
| 81454e76, seconds 55 to 70; 70 to 85 | 30 / 232; 19 / 138 | 10.2; 2.3 | 13,590 | 1,151 |
| This one with its switches off, seconds 50 to 70; 70 to 124 | 65 / 647; 54 / 521 | 10.2; 2.1 | 187,940 | 6 |

The CPU is equal, but **this commit was slower, for an unknown cause.** Evictions may have relieved the old one of its slowest nodes. The other variants had a p50 of 33 to 49 ms in that run.
