# A feed reader stayed on the standby's nodes

## Problem

An independent record of two sites cut the power of the active site. Calls recovered within 10 s, but every open feed reader delivered nothing for the remaining 80 s, with no error. Readers that were opened later worked.

A stream whose node has been unreachable for 2 s goes through another node, or through any endpoint if no node answers. Its handshake names only the node's id, and both sites have the same cluster id.
So an endpoint at the standby connected it to the standby's node of that id. That node welcomed the reader, sent heartbeats and declined every subscription, and nothing ever closed the connection.

The first guess was the switchover that had ended 0.7 s before. It is not needed: any outage of the active site sufficed, for a client that lists a standby's node as the manual asks.

## Options

| Option | Verdict |
| --- | --- |
| A passive node refuses forwarded streams | It misses a stream that went to an old site before that retired |
| Forward only through addresses of the map | A client behind address translation reaches only its endpoints |
| Put the term in the handshake | A new field, which an old site that is cut off could also check. Too large for the end of a release |
| **Leave a forwarded connection that has declined every request for 2 s** | Chosen. The next attempt is direct, as after any failure. A stream with one served or unanswered partition stays |

`SiteClientTest.readerContinuesAfterAnOutageOfTheActiveSite` fails without it.
