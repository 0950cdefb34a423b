# Gateways

12,000 direct clients need 1.8 million connections to 150 nodes. With TLS they had not started after nearly three minutes.

Unless a section says otherwise, figures are single runs with TLS on one 8-core AMD EPYC virtual machine that ran nothing else. They were not alternated or repeated, so small differences mean nothing.

## Design

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a gateway is | A switch of frames. The worker keeps its routes, request ids and leases | A proxy with its own client could repeat a write after a pause, or renew a dead worker's lock |
| Deadlines | They stay on the node's clock | A conversion per hop is unsafe if the gateway freezes |
| Access | The node verifies each caller's token or signed delegation | A gateway that vouches for callers can read everything |

## Three ways

`bench/gateways direct` and `bench/gateways gateway`: four cores for three nodes, one for the gateway, three for the generator. For the third column, `NodeLinks.getEndpointLink`
was changed to send `Role.FORWARDING`, so that every call went through the first node. The gateway has a core that the other two ways lack.

| | Direct | Gateway | Forwarding by a node |
| --- | --- | --- | --- |
| 300 clients, 8,800 operations/s: get p50 / p99, ms | 0.32 / 2.9 | 0.53 / 5.0 | 1.01 / 8.6 |
| CPU per operation, nodes + gateway, µs | 240 | 275 + 58 | 312 |
| 32 clients, 100,000 gets/s: p50 / p99, ms | 2.3 / 6.0 | 1.9 / 4.2 | 4.9 / 24 |
| CPU per get, nodes + gateway, µs | 15.7 | 8.2 + 9.5 | 17.4 |
| 3,000 new clients, first 10 s: get p50 / maximum, ms | 12 / 6,849 | 0.53 / 146 | 15 / 116 |
| Connections of the first node | 3,040 | 6 | 3,007 |

Direct is fastest for few clients. Forwarding by nodes starts as well as a gateway, because a client has one connection. But it leaves the sockets and handshakes on the loops that
replicate, and a node may freeze together with a primary, so each read needs a confirmation. It stays as the fallback for a primary that a client cannot reach.

At 8,800 operations/s from 300 sockets a gateway has nothing to batch: each operation takes two reads, two writes and up to two wake-ups. [Pacing](loop-pacing.md) at that rate would
save wake-ups but add about 0.2 ms in each direction, more than the 0.3 ms allowed for the hop. It was not tried.

## Merging gets

Built in `3d529eaf` and reverted in `a05385e8`. To count its effect, that change was applied again with counters, on one gateway with `factory` at 8,800 operations/s from 300 clients, without TLS or readers.
It was one run on a machine with a load average over 100, so the round trips were long. With 91,200 keys, the hottest also has twice its share at full scale. Both favor merging.

| Mean round trip to the node, per 5 s | Gets saved | Gets that waited for an earlier one |
| --- | --- | --- |
| 8 to 14 ms | 10 to 13% | 18 to 22% |
| 22 to 43 ms | 16 to 20% | 25 to 31% |

Up to twice as many gets are delayed as are saved, and every get pays for a decoding and a table entry, so it stays out. The round trip of 2 ms that a real cluster has was not measured. By estimate, each of 40 gateways
sees the hottest key 260 times per second, or 0.5 times per round trip, which saves at most a fifth of that key's gets.

The [relays](hot-keys.md) stay, for direct clients. A gateway drops their hints, because its shared connection already saves the packets.

## The stall when a gateway fails

300 clients and 60 feed readers on one gateway, and two idle gateways (`bench/gateway-faults 64`).

| Change | Longest stall |
| --- | --- |
| None | 1.8 s after a silence, on another machine: all clients waited for handshakes |
| A standby connection | 1,171 ms after a kill for renewals, and 322 ms for gets |
| A server's own connections go [ahead of new handshakes](handshakes.md) | 523 ms after a kill, 589 ms after a pause |

The wrong guess was the burst of channel openings. Only renewals were late, and they use a second node connection, which an idle gateway has not opened yet.

A client opened its standby only at a tick with a call in flight, which a worker that merely renews a lease rarely has. A response now opens it too.

## Tests that lost their fault

Eight simulated tests dropped the frames between a client and its primary, and expected an unknown outcome or an expiry. With forwarding by nodes the client went around the fault and succeeded.
They now block forwarding too. An HTTP test got `unavailable` instead of `outcome_unknown` when its write took a new connection. That was right: no channel to the paused primary opened, so nothing was sent.

## Feed readers that change gateway

`bench/gateway-faults 4096`, on 9 cores of a busy 32-core Intel Xeon machine. A move fails all of a reader's streams. JFR showed 44% of the readers' samples in the search for a replica, which each of 245,760
subscriptions repeated at every tick, on the loops that also had the new handshakes to do. The first node to answer then got the partitions of all three.

| Client | Stall after a kill, ms | After a pause, ms | Feed lag p99, s |
| --- | --- | --- | --- |
| Before, two runs (the second under JFR) | 1,704 and 2,293 | 797 and 993 | 9.0 and 16 |
| After, four runs | 456, 371, 665 and 781 | 733, 678, 713 and 735 | 1.0, 1.2, 12 and 1.2 |

Three changes were measured only together, and not alternately: a failure on an earlier gateway no longer counts against a node, 64 searches run per tick while no node is reachable, and a handshake with a gateway is not a node's silence.
The run with 12 s had stalled for 640 ms at the end of its warm-up. The cause of its lag was not established.

## Earlier figures

On the 8-core AMD EPYC machine, before those changes, with the readers in the main job's process.

| Command | Case | Result |
| --- | --- | --- |
| `bench/gateways direct`, `bench/gateways gateway` | Get p50 in `factory` without readers | 0.32 ms direct, 0.41 to 0.53 ms through a gateway |
| | A gateway's CPU per operation | 8.8 to 9.5 µs at 100,000 gets/s from 32 clients, on one core; 54 to 58 µs in `factory` |
| | A node's connections with 3,000 clients | 3,040 direct, 6 through a gateway |
| `bench/clients` | Clients that start at once | 1,920 direct in 4.6 s; 12,000 through gateways in 11.7 s |
| `bench/gateway-faults 64` | Longest stall; no lease is lost | 385 to 523 ms after a kill, 589 to 592 ms after a pause |
| `bench/gateway-faults 4096` | The same, where each of the 60 readers has 4,096 subscriptions to move | 746 ms after a kill; **1,116 ms after a pause, above the target of 1 s** |
