# An idle gateway's HTTP API missed the replacement of all nodes

**Found** by reading, and shown by a model tester. All three nodes were replaced between two HTTP calls. Every later call got 503, while `/readyz` and Java clients worked.

**Cause.** The HTTP API has a client with its own map, which only its calls refresh. Its endpoints were those of its first call.

**Fix.** When the nodes that it knows fail, it asks the nodes of the gateway's current map.

**Cost.** None.

**Test.** `HttpOutageTest.servesACallAfterAllNodesWereReplacedSinceTheLast`.
