# Python and Go stayed on a name's paused address

**Found** by a model tester of the clients and connectors. One name had the addresses of two gateways. The first was paused, and
both clients lost their locks.

**Cause.** The standard libraries take the first address that accepts a connection, which the kernel of a paused process does.
Failover rotated only over URLs.

**Fix.** The endpoint index counts failovers instead of wrapping. Its remainder selects the URL, and its quotient the address at
which a connection starts. Concurrent failures advance it once.

**Cost.** Go tries a name's IPv6 and IPv4 addresses one after the other instead of in parallel.

**Test.** `test_retry_goes_to_next_address_of_name` and `TestRetryLeavesIdleConnectionsAndGoesToNextAddress`.
