# Behind the documented HAProxy, an exited waiter got the lock

**Found** by a model tester of the HTTP API and its clients. A lock that was released 5 s after its waiter had exited went to that
waiter for its whole period.

**Cause.** Without `option abortonclose`, HAProxy takes the caller's FIN for a half-close, and keeps the server's connection open.
A server has no other sign of the exit.

**Fix.** The documented configuration has that option, and the API's manual states the condition. Abandoned prefix deletions,
consumer resets and renewals are stopped by the same signal.

**Cost.** Operators must add the line.

**Test.** `HttpOutageTest.documentsAnHaproxyConfigurationThatForwardsDisconnections` checks that the manual has the option. Only
the tester's script runs HAProxy.
