# A ready gateway refused HTTP calls without its endpoints

**Found** by a model tester of the HTTP API and its clients. The nodes in a standby gateway's `--endpoints` died before its first
HTTP call. Every call then got 503, while `/readyz` passed.

**Cause.** The HTTP API starts its own client at the first request, and took the configured list.

**Fix.** It takes the nodes that the gateway's current map shows as up, followed by that list.

That client was still stuck if [every node was replaced while it was idle](idle_gateway_http_misses_replaced_nodes.md).

**Cost.** None.

**Test.** `HttpOutageTest.servesTheFirstCallWithoutItsConfiguredEndpoint`.
