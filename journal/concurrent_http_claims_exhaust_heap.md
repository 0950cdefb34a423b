# Concurrent HTTP claims of large values made a server exit

A model noted it with [the fix for gets](concurrent_http_gets_exhaust_heap.md). On real processes, 3,000 concurrent copies of one claim of a 1 MB value ended a gateway with a heap of 400 MiB in the second burst of two runs of three.

**Cause.** A claim checked the budget of requests and responses only when its handler ran, and charged nothing until the response was encoded.

**Fix.** The value is charged at its arrival. Without room it is dropped, and the claim gets `outcome_unknown` [as before](unread_claims_exhaust_memory.md). A result that arrives after its caller has left is not charged.

**Cost.** In a burst of large claims, more callers must repeat their request.

**Elsewhere.**

| Route | Finding |
| --- | --- |
| A lease's names, up to 1 MiB, and a lock's waiters | The same mistake, now charged at arrival. Three bursts of 3,000 reads of such a lease had not ended the gateway |
| Listings of keys and locks | By reading: they have permits |
| Transactions | By reading: the result repeats at most the keys of the request, whose body is charged |
| Feeds and watches | By reading: they have limits of their own |
| Binary reads | By reading: nodes reserve the response, and gateways refuse it without room |
| Binary claims | A node reserves the value. A gateway forwards it whatever its backlog, but a paused client with 1,200 claims did not grow a gateway's memory |

**Tests.** `ArrivedResultsTest` and `HttpServerTest.chargesNoValueThatArrivesAfterTheResponse`. With the fix, the gateway survived three such bursts, and three of 3,000 claims of 1,200 jobs.
