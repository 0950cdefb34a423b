# A claim that nobody received blocked its key after a restart

A lead from [the same bug for locks](unreceived_http_grant_blocks_lock_after_restart.md), reproduced in the simulator. The reply to a claim was lost, and all replicas restarted. The retry failed, and the job stayed locked for its TTL.

**Cause.** The primary repeats such a claim with no time left. The Java client released the grant only after an error code, which this result does not have.
The HTTP API said that the claim had ended, and named neither its lease nor its secret.

**Fix.** The Java client releases the grant by its token. The HTTP error has `lease` and `release_secret`, and the Python and Go clients already delete the lease that an error names.

Transactions were not affected: Java releases their grant, and the HTTP response has the lease without a token.

**Tests.** `AcquireDuringRestartTest.releasesTheGrantOfAClaim` and `releasesTheGrantOfATransaction`, and `HttpOutageTest.namesTheLeaseOfAClaimThatIsNotRepeated`.
