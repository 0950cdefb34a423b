# A gateway in a mass failover

## Problem

On [the fleet](fleet-after-batching.md#what-failed), a zone cut lost 485 leases on one client machine that was already short of CPU. The primaries had been replaced after 0.7 s, but its gateway then completed almost nothing for 15 s.

`bench/large-cluster-gateway` reproduces that on four CPUs: one gateway, two standby gateways and 316 clients with TLS, and 150 stub nodes with 4,096 partitions, of which a third are stopped.
All figures are from a 32-core AMD EPYC virtual machine that other work kept busy, and whose host withheld up to a fifth of its CPU time. **Latencies therefore show only large differences.**

## Where the time went

CPU time of the gateway's loop in the seconds after the cut, at 9,200 calls a second, from one profile each. The first covers 9 s and the second 5 s.

| Work | 9adb162a, ms | Now, ms |
| --- | --- | --- |
| Answering the clients' map requests | 846 | 71 |
| Revisiting route watches, at each tick and each map version | About 290 | Under 110 |
| Adding the clients' route watches | 87 | 83 |

The optimizing compiler took another 1.2 s in the gateway, and 3.3 s in the clients' process. Closing the dead nodes' connections and channels, another suspect, took 54 ms.

## Route updates

A zone's failure changes every partition. The clients have different versions, and the map keeps changing, so each client missed `MapUpdateCache` and had 4,096 routes encoded for it, each by a stream pipeline that had hardly run before.

| Option | Result |
| --- | --- |
| A larger cache | Not built. Every new version empties it, and the clients' base versions rarely coincide |
| Round the base version down, so that clients share an update | Not built. Still one encoding per version and bucket, and calm updates would grow |
| Omit the partitions whose route is unchanged | Not built. It saves a third of the bytes, but needs every version, which a gateway may skip |
| **Keep the encoded routes in the order of their changes (`RouteLog`)** | A route is encoded once per change, and any update is a suffix. Nodes use it too |

Each client still receives about 10 bytes per changed partition, and the gateway copies and encrypts those.

`SharedRouteWatches` visited the three replicas of every watched partition at each tick, and opened a channel to each dead node again. It now revisits a partition when its configuration changes, or when a node that lost its watches is up.

## Should clients leave a slow gateway?

A client left only after a silence of two timeouts, and its timeout grows to 2 s with the latency. A gateway that is seconds behind keeps answering, so its clients stayed.

| Option | Result |
| --- | --- |
| Renewals first inside the gateway | Not built. The gateway has no queue: the backlog is in its clients' sockets, which it reads in turn. A second connection per client needs a handshake, which [lost leases](admission-by-time.md#what-failed) on saturated loops |
| Move when calls are slow | Not built. In a zone cut all calls are slow, so all clients would move |
| **A renewal that has waited for 1 s probes the gateway and the standby together (`GatewayComparison`)** | The client moves if the gateway takes 500 ms, and four times as long as the standby |

Clients do not all move at once: slow nodes delay neither probe, a slow client delays both, renewals are spread over 2.5 s, and a standby that falls behind stops attracting clients. A client without a lease stays.

`--starve gateway --rate 6000` leaves the gateway an eighth of a CPU. One run each:

| Version | Leases lost, of 316 | Failed calls | Longest call, s |
| --- | --- | --- | --- |
| 9adb162a | 20 | 2 | 11.7 |
| With the route updates and watches | 0 | 0 | 8.5 |
| Also with the comparison | 0 | 0 | 3.4 |

## Compiler options

The first failover takes branches that the optimizing compiler has omitted, so the forwarding path is discarded and compiled again. `--rate 16000 --duration 6`, three alternating runs each:

| Gateway's options | Its compiler in the 6 s, ms per s | Median second's p99 in those, ms | Calm: the gateway's CPU, ms per s |
| --- | --- | --- | --- |
| Default | 426, 214, 353 | 1,376, 950, 950 | 1,215, 1,141, 1,020 |
| No omitted branches: `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 162, 129, 142 | 602, 881, 893 | 1,084, 1,096, 1,090 |
| **Those, and the nodes' [small compilation units](warm-start.md#small-compilation-units)** | 35, 41, 42 | 426, 446, 461 | 905, 1,291, 1,241 |

The calm cost is within the noise, which is about 15%.

## A starved machine

`--starve machine --rate 7000` puts the gateway and its clients on one CPU, which they fill before the cut. Three alternating runs each. The new clients also logged their slow calls.

| Version | Leases lost | Fewest calls completed in a second | Longest call, s |
| --- | --- | --- | --- |
| 9adb162a | 190, 0, 19 | 6, 0, 56 | 9.5, 6.7, 7.7 |
| With the three changes to the code | 0, 0, 0 | 895, 1,697, 1,104 | 6.5, 8.3, 8.8 |
| Also without omitted branches | 0, 0, 0 | 1,517, 1,468, 797 | 4.4, 6.4, 4.7 |
| Also with small compilation units, as shipped; three later runs in a row | 0, 0, 0 | 1,511, 850, 975 | 3.5, 7.1, 7.6 |

Calls still wait for seconds on such a machine. The gateway's compiler now takes 3% of its CPU, but that of the clients' JVM, which has the application's options, takes 21 to 27%.

## A saturated loop

At 1,000,000 operations/s the fleet's gateways ran for 0.61 of the time and waited for a CPU for the rest. [Socket threads](gateway-threads.md) start at 0.9, so they stayed off. My guess was that they should count the wait too.
With 20,000 calls a second offered on two CPUs that the gateway shared with its clients, the default served all at a p50 of 84 ms. Threads from 0.5 served 13,600, and fell 5 s behind (one run each, and the second also got a seventh less CPU time in all).
A full machine has no CPU for them, and a saturated loop has the largest batches. The policy is unchanged.

The second profile above is flat: `send` 20%, `recv` 7%, TLS 10%, and no Java method over 2%. A tree lookup and three hash table updates per call are gone, which had about 4% of the samples; the gain is below this machine's noise.
A call needs two reads and two writes, and with 316 clients and 150 nodes few calls share one. Probing a busy node every 200 ms instead of every 50 would by estimate save 3% of the packets, and was not built.

## Small clients in an overload

The p99 of [9 s](admission-by-time.md#small-clients-on-real-processes) is not fixed. One run logged every call over 1.5 s, with 600 clients that offered 32,000 calls a second through one gateway to three nodes on one CPU. Its p99 was 1.5 to 6.9 s.

| Seconds of the overload | Where the slow reads waited | Probable cause, from the code |
| --- | --- | --- |
| 0 to 12 | 2 to 4 s after they were sent, and not in the client | A node lowers a window only at two late turns of its caller, or after 1 s. A round of all callers takes about as long, and each new channel goes ahead of it |
| From 12 | Many for 2 to 4 s in the client, before their link had shed any call | `LoadShedder` waits for an expected wait of 3 s, separately for each link and kind of call |
| From 12, up to 15 s in all | On links that had got a call from another attempt | That restarts the 10 s in which nothing is shed |

So the earlier flag in `Credit`, which addressed only the client, could not lower the worst row. A p99 of 1 s needs both an earlier window and earlier refusals, and those would also refuse calls in cold starts and failovers.

## Idle clients

Nothing here lowers the [cost of an idle watch](calls-without-sessions.md#many-clients-on-one-machine), and 130,000 clients have not run. As a check on real nodes, `bench/many-clients --clients 400,4000 --nodes 4 --duration 5` ran once on four CPUs.
A client cost the gateways 12 and 13 KiB of heap, and 454 and 151 µs of CPU per second. The 1,333 clients of a killed gateway wrote and watched again within 1.8 s, and no lease was lost.
