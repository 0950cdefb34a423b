# A waiting claim failed with a short call timeout

Found by a model tester of locks. With a call timeout of 150 ms or less, a claim that waited on an empty queue threw `UnavailableException` after 1.1 s, on a healthy cluster.

**Cause.** An attempt's deadline is its timeout less 12% for clock slew. For a poll of 1 s that preceded the end of the wait. The primary waited anyway, and then refused the attempt as expired.

**Fix.** The primary ends a claim's wait after at most half of the time to the attempt's deadline, and the client polls again. Lengthening the client's timeout would have missed a retry late in the call, an old clock sample,
and the polls of a gateway.

**Cost.** More polls, and only if the call timeout is below about 1.3 s.

**Test.** `WaitingClaimTest`.
