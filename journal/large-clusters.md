# Recovery that sustains its own cause

Three failures of [the runs on many machines](scale.md) were reproduced on one machine. Each figure is from one run.

## Nodes that never reach the leader

After a power loss, 95 of 178 nodes logged `No leader ... Last error: none` for 37 s. The first guess was that registrations
were too expensive. The leader's log refuted that: it committed about 20 entries per second throughout, and even the node on its own
machine could not connect. So it served established connections, but not new ones.

With epoll, Netty ended its accept loop after one connection, whatever the configured limit. A node replaced each unanswered
connection after 2 s, and each follower opened another as a relay. The arrivals exceeded one per iteration, so the
accept queue grew until its head held only abandoned connections.

`JAVA_TOOL_OPTIONS=-Xint` makes the managers of `load-managers --nodes 178 --partitions 4096` as slow as cold ones, on two cores:

| Version | Every node restarts |
| --- | --- |
| One accept per iteration, fixed timeouts | Not finished after about 120 s, with 1,738 times the same log line |
| Up to 256 accepts, and timeouts that double while they expire | 11.1 s |

The two changes were measured together. `GrowingTimeout` covers the manager handshake, the attach request and peer links; the client
already doubled its timeout. `ManagerServiceTest` has a leader that runs every 3 s, which needs the doubling alone.

## A burst at 1,000 nodes

`LargeClusterTest`, in ms until one client has written to all 16,384 partitions:

| Version | Silent node | Silent zone |
| --- | --- | --- |
| The stall threshold is four times the median response time | 1,225 | |
| It falls by twice the time since the last response, with the credits below | 625 | 3,439 |
| The leader sends no large delta to a failed node unasked | 625 | 707 |
| Later, with request pacing and other changes | 626 | 908 |

A congested client keeps receiving responses, whereas a burst ends in silence, so the discount does not bring back the watches of
a slow client. The zone's stall was not the client's at all. The leader queued a delta of the whole map for each of 333 dead nodes,
and each 8 MiB of them held its send queue for the send timeout of 1 s.

## Waits of 38 s after a lost zone

The timeline of the run on 150 nodes has seconds without any slow call, between seconds with 17,000 very late ones. The deficit is
8,750 operations/s, and about 100 lock cycles/s failed: the shares of one generator machine of 40. The inference is that this
machine's network was congested and stayed so. Its packets were not recorded.

Once responses took longer than the threshold's cap of 2 s, every call added two watches. Every link was probed, then suspected,
then reopened. With all links suspected, `MapWatcher` asked another node for a map delta every 100 ms.

`CongestedClientsTest` puts 20 clients behind one link with twice the capacity that they need. It cuts off a zone, and slows
that link to a quarter for 2 s; the second and third row used 3 s.

| Tried | About 19 s after the cut |
| --- | --- |
| No change | 9,640 calls pending and rising, with latencies of 19 s |
| No cap on the threshold, and probes and polls slowed in proportion | 10,200 pending. A median needs responses, and at first there are none |
| Watches and probes cost credits, which fast responses and useful watches earn. Without credits, one of each per second | Recovered |
| Reconnect turns 1 s apart while credits are exhausted | A slowdown of 6 s also recovers, after 33 s. But turns were reserved up to 20 s ahead, so a reconnect now takes a probe credit instead |

The slowdown itself still costs most leases, because the queue that it builds is longer than their period. Without it, the lost
zone stalls calls for 0.65 s and costs no lease, before and after the change.

The cost: a client that has more than 16 stalled partitions and no fast response starts one further watch per second, until one
of them finds a new primary. Renewals and releases need no credit.

## The load generator for the managers

A thousand simulated nodes with a complete map each filled a heap of 20 GiB, and restarting them all had not finished after 150 s.
The starved managers changed their leader three times meanwhile. `MapFilter` now keeps only each node's own partitions.
