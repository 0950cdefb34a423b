# TLS handshakes that queue

1,920 direct clients waited up to 28 s for 24 warm nodes. On one machine nearly half of 1,900 clients that started at once failed.

## Cause

A connection's timeout counted the time that its handshake waited in its own process. All handshakes advanced together and expired together, after most of their work was done. The clients then tried
further endpoints, which added more.

## Design

| Rule | Reason |
| --- | --- |
| A timeout counts only the peer's delay, on both ends | A queue must not discard work |
| A loop has at most 16 outbound handshakes per address | The first finish while the others have cost nothing |
| Handshakes get 1 ms of each iteration, and [later](manager-failover-at-scale.md#on-the-fleet) up to half of a long one | Heartbeats and calls continue |
| Started handshakes go first, then outbound starts, then new inbound ones | Accepted callers depend on a server's outbound connections |
| Connections for calls overtake those of feed readers | A gateway opens one per reader and node |
| Session resumption, and BoringSSL for clients on Linux | Less work per handshake |

The first version put outbound starts last, which suits a client. In a gateway it delayed the connection for renewals until every feed reader had been accepted: see [the stall](gateway.md#the-stall-when-a-gateway-fails).

The other rules were measured only together. On eight cores (`bench/clients`, one run), 1,920 direct clients start in 4.6 s with exactly 5,760 connection attempts for three nodes,
and 12,000 clients of gateways in 11.7 s with 12,034. None fails.
