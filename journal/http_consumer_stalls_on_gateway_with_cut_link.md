# An HTTP consumer stalled on a gateway that could not reach one node

Found by a model tester of the clients. One link was cut, between a gateway and the primary of the consumer's own partition. A Python consumer got neither a change nor an error for 90 s, although it had a second gateway.

**Cause.** A server does not forward the calls of its HTTP callers. A plain request then fails, and its caller moves on. A consumer instead joined again after each timeout, while its stream carried heartbeats. A snapshot repeated its scans in the same way.

**Fix.** When such a call times out while the primary is silent, and the map shows that node as up, the stream ends with `unavailable`. The clients then resume on their next endpoint.

| Other option, not built | Verdict |
| --- | --- |
| End the stream after any timeout | An outage of the partition would end every idle consumer with an error, on every server |
| Forward the calls | A connection for each HTTP caller, just when a node has failed |

**Cost.** The caller waits for one call timeout of 10 s first. A node that has failed but is not marked down, as without a manager leader, ends these streams too, so their clients report `unavailable` instead of waiting.

**Test.** `CutOffCallerTest`.
