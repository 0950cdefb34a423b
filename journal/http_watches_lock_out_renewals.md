# One principal's watches cost others their locks

**Found** by a model tester of the input guards. Watches took every HTTP connection of three nodes. Renewals and probes were no
longer accepted, and another principal's lock expired.

**Cause.** Only idle connections were replaced, and streams and waits had no limit of their own.

**Fix.** `LongRequests` admits streams and waits to 15 in 16 of the connections. At that limit a new one replaces the newest of a
principal that has at least two more, and otherwise gets 429 before it has any effect.

**Rejected.** Closing a busy connection at each accept. Watchers that reconnect would keep evicting the new connections, whose
principal is not known yet.

**Cost.** A server takes 15,360 streams and waits instead of 16,384.

**Test.** `HttpServerTest.leavesAConnectionToShortRequests`.
