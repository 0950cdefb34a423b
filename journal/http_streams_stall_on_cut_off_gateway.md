# HTTP streams stayed on a gateway that was cut off

**Found** by a model tester of the HTTP API and its clients. A gateway lost its path to the nodes. Its watches, feeds and
consumers blocked for the whole fault, although a second gateway was healthy.

**Cause.** The stream kept sending heartbeats, which are the clients' only sign of life.

**Fix.** Before each heartbeat but the first, a stream looks at the server's readiness, and ends with `unavailable` if the probe
fails. The streams share one check per second. Nodes follow the same rule, unless
[a primary still serves them](streams_end_on_node_without_replicas.md).

**Cost.** If no server is ready for a client's timeout, its stream now raises instead of waiting.

**Test.** `HttpCutOffTest`.
