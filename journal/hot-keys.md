# One key that every client reads

## Problem

The hottest key of `factory` takes 4% of the background operations: 10,300 gets/s and 3,400 writes/s at scale 1. Each of
12,000 clients sends about one of them per second, so each costs a request, a response and one or two TCP acknowledgements.
In the first run on 150 nodes, the primary's machine handled 70,000 packets/s against a mean of 31,000, and fell behind at about
86,000. Its two nodes used 1.1 cores, so the queue was in the network stack, where renewals and replication waited too. That
machine lost 742 leases in the calm run, and it is the address in the errors after the zone cut.

## Options

| Option | Effect on the primary's machine | Built |
| --- | --- | --- |
| Hand the host's other primaries over | Removes about 2,300 of 16,000 operations/s | Yes |
| A priority for renewals | None. They already skip the node's queues, and this queue is before the node | No |
| Reads at secondaries, with a read index from the primary | Spreads gets over three machines only, and two after a failure. It changes the replication rules | No |
| A cache in the client | A write would have to invalidate 12,000 caches, 3,400 times per second | No |
| Other nodes relay the gets and merge them | The primary gets one request per relay and round trip | Yes |

A relay is an ordinary client of the primary, so replication is unchanged. It has one get of a key in flight, and the response
answers only the calls that arrived before that get was sent. A broken variant that also answers the later ones fails `GetRelayTest`.

The primary keeps no state per client. It answers the gets above `hot_key_gets_per_second` with a hint as well, and a hint lasts 20 to 60 s.
So the direct rate settles at the setting, and relaying ends by itself. Only gets on a connection that was idle for 20 ms count,
because pipelined calls already share packets. The setting and the 16 relays are chosen, not tuned.

A relay follows a failover by itself, so its clients do not watch the partition. They leave it when it is silent for 500 ms, and not
when a call is merely slow: that would return the whole load to a primary that is already behind.

## Results

24 nodes on 12 machines, 10,800 clients, and a Zipf exponent of 1.3, which gives the hottest key the same rate. One run each.

| | Relays off | Relays on |
| --- | --- | --- |
| Requests/s at the hottest partition | 13,100 | 7,800, of which about 2,500 came from relays on busy connections |

The wrong guess was that this cluster would reproduce the overload. Without relays its hottest machine kept up, and the generators
saturated first in both runs, so their latencies say nothing. [The run on 150 nodes](scale.md#the-second-run-on-150-nodes) is the only evidence of
a gain, and it has other changes too.

## Costs and what is left

- A relayed get takes two to three round trips instead of one.
- A relay that fails delays its gets by 500 ms, and one that cannot reach the primary by up to 2 s. The first version kept such a route
  if the call's own timeout came first, and every get of the key then failed for up to a minute. A review found that.
- Writes are not relayed. A key's writes still cost their packets at one machine.
