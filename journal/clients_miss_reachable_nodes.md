# Clients that failed on a healthy cluster

Model testers found both on real processes.

## A feed behind one forwarded port

Calls went through the one reachable node, but `tenure feed` reported all partitions as unavailable. [The earlier fix](readers_are_not_forwarded.md) assumed that a secondary is reachable, and had rejected splicing as a new service on every node.
Nodes already run the gateway's `Forwarder`, so that service is one more role, `FORWARDED_FEED`. A stream that has been unreachable for 2 s alternates between direct attempts and attempts through a node that answers, or an endpoint.

Splicing any feed connection whose expected node is another would have needed no role. It was rejected because a node that has taken over a dead node's address would splice to itself for ever.

**Cost.** Such a reader starts 2 s late, and its bytes pass a second node's event loop. A node of 0.2.0 refuses the role, which is the earlier failure.

**Test.** `UnreachablePrimaryTest.readsAFeedThroughAnotherNodeIfItReachesNoReplica`.

## An idle client after all nodes were replaced

Only calls updated the map, so a client that made none during a rolling replacement knew only dead addresses.

| Option | Verdict |
| --- | --- |
| Fetch the map when a connection fails | Too late if that node is the last to be replaced, and a client has no connection after 5 minutes |
| Never close the last connection | At a node's connection limit, idle clients would evict each other for ever |
| Poll on a short timer | Traffic from every idle client on a calm cluster |
| **One long poll while a connection is open, and a connection every 10 minutes otherwise** | Chosen. A calm cluster sees one request per client and quarter of an hour, and a changing map at most one delta per 30 s |

The first version took 4 s without a call for idle, so a worker fetched a delta in every pause, which `StaleRouteTest` forbids. The threshold now doubles up to 30 s while calls continue.

**Limit.** A replacement of all nodes and endpoints within those 10 minutes still strands the client. A DNS name among the endpoints avoids that.

**Test.** `IdleClientTest`.
