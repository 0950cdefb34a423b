# A job went to a worker that had just exited

**Found** by a model tester who tried failures reported against other systems. A waiting Python worker was stopped, and a job that
was put 300 ms later stayed locked under its label for the whole period.

**Cause.** The server looked at the connection only after each poll of up to 1 s, and keeps a grant under an idempotency key,
because the caller may hold it through another server.

**Fix.** A keyed claim stops waiting at the disconnection. That ends the caller's channel, and the primary drops its poll. A claim
without a key still awaits its poll, and releases the grant.

**Cost.** None.

**Test.** `HttpOutageTest.dropsThePollOfAKeyedClaimAtTheDisconnection`.
