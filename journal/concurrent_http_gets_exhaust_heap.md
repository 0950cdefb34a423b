# Concurrent HTTP gets of a large value made a server exit

Found by a model tester of the clients. 3,000 HTTP connections got one value of 1 MB at the same time, and a gateway or node with a heap of 1 GiB exited with `OutOfMemoryError`.

**Cause.** A response was charged only after it had been encoded. Values arrived faster than the handlers encoded them, and each waiting handler held one that no limit counted.

**Fix.** A value is charged to the budget of requests and responses at its arrival, on the client's event loop. Without room it is dropped, and the get is answered with 429.

**Cost.** In a burst of large gets, more callers get 429.

**Elsewhere, by reading.** Listings have permits, and a transaction's result holds no values. [Claims](concurrent_http_claims_exhaust_heap.md) had the same mistake.

**Test.** `HttpServerTest.countsAValueUntilItsResponseIsEncoded` covers the charge. Only the tester's script shows that `KeyApi` makes it at the arrival: a gateway survived nine bursts. On three saturated cores, some gets of those bursts timed out with 503.
