# A node without replicas ended its HTTP streams while the managers were down

**Found** by a model tester of recent fixes. A spare node served a watch, and the only manager was killed. Within 5 s the watch ended with `unavailable`, although the node still served puts.

**Cause.** A regression of [the fix for a gateway that is cut off](http_streams_stall_on_cut_off_gateway.md), which ends streams while `/readyz` fails. A node is ready if it has a manager link
or a current replica. Its streams need neither, because they read from the primaries as a client.

**Fix.** Before a node that is not ready ends a stream, it sends one read to each primary. The stream stays if any is served within a second. A handshake would have been cheaper, but a
replaced primary on the node's side of a network partition answers that too.

**Cost.** While such a node has quiet streams, at most one read per primary and second. A node that is cut off ends its streams up to a second later. `/readyz` is unchanged.

**Test.** `HttpSpareNodeTest`, which also checks that the stream ends once no primary answers.
