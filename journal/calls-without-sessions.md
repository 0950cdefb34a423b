# Calls without a session

## Problem

Through a gateway, each pair of client and node had a channel on two hops and a session of 2 KiB on the node, for five idle minutes. A node with a heap of 3 GiB refused beyond 61,440 of them.
130,000 clients on 300 nodes would be 39 million pairs. The first call of each pair also waited for a handshake with the node.

## What the handshake was for

A write carries a deadline and an origin on the node's clock (R10), so the client needs a sample of that clock before its first attempt. These options were reasoned about, and only the last was built.

| Option | Result |
| --- | --- |
| The gateway converts a deadline from its own clock | Unsafe: a gateway that is frozen with a request in its socket takes it for a new one |
| The client names a time of the gateway, which resolves it to an earlier sample of the node | The deadline is safe. But the client never learns the origin, and a retry through another gateway needs it |
| A window on the wall clock, as for HTTP | Java clients would depend on wall clocks |
| **The gateway gives its clients its samples of all nodes** | About 10 B per node, with the first map and then every 10 s of calls. An age that is understated only shortens a deadline |

A sample from the node's previous boot would give a deadline and an origin that are too late, and a closed connection no longer discards it. So the start names the incarnation, and the node rejects any other.

## The lifetime of a channel

| Option | Result |
| --- | --- |
| New frames for calls, with the caller in each, and no channel | Windows, backlogs, shared watches and both kinds of disconnect would each need a second implementation |
| The client closes idle channels soon | A packet more for each call of a sparse client |
| The node closes idle channels | A close that crosses a request loses it |
| **A channel ends with its first answer, unless one end keeps it** | No frame for the end. Everything that a session provides still comes from `ClientSession` |

| What a session provided | How it holds |
| --- | --- |
| Order (R22) | A second call keeps the channel. If it crosses the first answer, it opens a new session, and the first call is complete by then |
| Principal and revocation | The start names a bound credential, which the node checks every second |
| Share of memory | `ForwardedCallers` keeps a caller's accounts while they hold locks, leases or request ids |
| Share of the loop | A frame over 4 KiB, or a call within 100 ms of a response, keeps the session and its debt |
| Windows | A Credit keeps the channel |
| Cancellation | The channel is open while its call waits, so a close reaches the node as before |
| Priority of renewals | The start selects the gateway's second connection, which is now open before its first use |
| Definite refusals | A rejection says that no unanswered call has reached a session. The client then uses a handshake, which reports the cause |

The cost is in that last row. A new caller's write to a node that has just fallen silent used to wait for the handshake, and failed without effect. It is now sent, and can end with an unknown outcome, as a write on an open channel always could.
After 500 ms of silence the gateway rejects starts.

## What failed

| Attempt | Result |
| --- | --- |
| Each new link began the load shedder's warm-up of 10 s, as a new connection does | `SmallCallersTest`: no call was shed before the first handover, which prolonged the warm-up, and the p50 was 6.4 s instead of 0.7. The warm-up now counts from the client's last socket |
| A started channel was ready at once, so each call that was sent again marked it as down | After 2 s of silence, 8 calls made 315 attempts, and more made a livelock. One random seed in 100 found it, after 120 had passed |
| Each client watched a stalled partition itself, now with a start, a keep and a close for each secondary | At five times the capacity of three simulated nodes, these were half of all frames. Goodput fell to 0 and all 30 leases were lost in two seeds of two, which had held with handshakes. With `SharedRouteWatches`, four seeds held at 1,800 calls a second (`OverloadOnsetTest`) |
| Rejecting starts after 200 ms of silence | An overloaded node is silent for that long, and each rejection cost it a handshake |

## Many clients on one machine

`bench/many-clients`, on 32-core AMD EPYC virtual machines with a limit of 20,000 open files per process. [Sizing](../docs/sizing.md#gateways-and-clients) has the costs at 5,000 and 50,000 clients. Each row is one run.

| Clients | Processes: nodes, gateways, clients | Result |
| --- | --- | --- |
| 13,000, on a busy machine | 3, 4, 2 | 3,250 clients moved in 0.9 s, and no lease was lost. 5.6 cores |
| 50,000 | 4, 12, 6 | 4,170 clients moved in 1.7 s, and no lease was lost. 21 cores and 17 GiB |
| 130,000 | 6, 29, 15 | Not all started within the 150 s that were left. The first 13,000 took 13.5 cores, because 50 lightly loaded processes batch nothing |
| 130,000 without TLS | 6, 29, 15 | Not all started within 150 s, at a mean of 26 cores. No client logged a failure |

CPU is the limit, not memory: at 400 µs/s per client, 130,000 need 51 cores. An idle client has about four packets a second, of which three are its probes of the gateway and their answers. A third of the client's own time is its timers.
Heartbeats from the gateway would by estimate save 30% of the probes' packets, but could hide a link that fails in one direction, and were not built.
