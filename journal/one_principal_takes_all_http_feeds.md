# One principal took all of a server's HTTP feed streams

Found by a model tester of access control and overload. One principal opened 25 idle feeds on a gateway with a heap of 1 GiB, and a principal without any got 429.

**Cause.** Feeds and named consumers took their permits from one semaphore, without regard to the principal.

**Fix.** `FeedApi` uses a `LongRequests` with its own limit: at the limit, a new stream replaces the newest one of a principal that has at least two more.

**Test.** `HttpSecurityTest.opensAFeedWhileAnotherPrincipalHasAllFeedStreams`.

**Cost.** The replaced stream's connection is closed, and its reader must resume elsewhere. Its buffers exceed the limit until its handler has ended.
