# An HTTP lock wait got 403 but held the lock

Found by a model tester of access control. A waiter's role lost `lock` after the primary had sent the grant to the HTTP server, and before that server renewed
the lease. The caller got 403, which states that the request had no effect, and held the lock for its TTL.

**Cause.** `LockRequest` converted only transient failures of a later step to `outcome_unknown`. A refused renewal, poll or cancellation passed as the request's result.

**Fix.** Once a step may have had an effect, a refused credential or permission gives `outcome_unknown`. The first step of a request with `wait_id` still gets 401 or 403.
Without an idempotency key, any failed renewal is followed by a release, and the error has `lease` and `release_secret`. The later polls of a keyed claim follow the same rule for refusals.
By reading, a delete by prefix and the consumer changes already report no refusal after an effect.

**Tests.** `HttpOutageTest.releasesAGrantWhoseRenewalIsRefused` and `reportsAnUnknownOutcomeForARefusedPollOfAQueuedLease`. The claim has no test.

**Cost.** The release runs with the caller's credential, so it is refused too while the permission is missing. The lock then stays held until its lease ends, as for any
holder that loses its permission. During an outage, the release can delay the error by 10 s.
