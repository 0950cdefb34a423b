# Calls that waited through an outage

## Problem

After [the fleet's power loss](fleet-after-batching.md#what-failed), the cluster served up to 670,000 calls a second of backlog, and new calls failed for a minute.

[`LoadShedder`](admission-by-time.md) has a rule for this, but it judges one link's queue. Each of 12,000 clients had about 900 calls for 150 nodes, or six per link, which fit any window. So every client sent everything,
and sent it again after each redirect: ten million calls, for cold nodes that were still electing primaries.

## Options

| Option | Verdict |
| --- | --- |
| Nodes refuse calls that are close to their deadline | The call has by then cost the gateway, which saturates first, and the node a read and a write. A get carries no deadline |
| Nodes serve the newest call first | The same, and it breaks the order of writes (R22) |
| The client fails every call that waited 2 s | An application with one call would see it fail just as its server returns |
| A new write takes its stale predecessors along | It would send the whole write backlog of every hot partition at once |
| Slow start for stale calls across all of a client's links, and shedding after 5 s | Chosen (`StaleCallPacer`) |

A call is stale after 2 s in which its link did not serve or its partition had no primary. Time in a window's queue does not count, so a deep pipeline is unaffected.
A client has 8 tokens. A prompt answer to a stale call earns 2, a prompt refusal 1, any other answer a quarter, and each second 1. A client without new calls also earns from late answers, and sheds nothing.

A deferred write stays in its chain, and later writes wait behind it. It is shed only if no attempt can have taken effect, and is otherwise sent after the 5 s.

## Result

The simulator, with 150 clients behind a gateway, 48 partitions, 1 ms of CPU per event and 640 calls a second against a capacity of about 1,200. All nodes and managers are down for 28 s (`OutageBacklogTest`). One seed.

| After the restart | Before | After |
| --- | --- | --- |
| First success | 24 to 26 s | 2 to 4 s |
| Most calls take under 1 s | 32 s | 10 s |
| Last failure | 38 s | 16 s |
| Failed calls | 28,600 | 15,700 |

On [the fleet](manager-failover-at-scale.md#on-the-fleet), the cluster still served up to 750,000 calls a second while its last nodes joined. The median fell below 1 s about 15 s after the last known registration, and the p99 10 s later.

In the simulator, the backlog had kept the nodes from recovering at all. The remaining failures are the calls of the outage itself, which now end sooner and definitely.
