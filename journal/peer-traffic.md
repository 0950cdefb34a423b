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
