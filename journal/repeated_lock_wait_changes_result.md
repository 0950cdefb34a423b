# A repeated HTTP lock wait got another result

**Found** by a model tester who checked recorded histories. With `keep_queued`, two attempts with one key got 409 and 200. A wait
under a lease that had been granted and released got `lock_held`, which states no effect, when it was repeated.

**Cause.** Only the acquisition had a record. The server made up the 409 at the end of `wait_ms`, and took any ended claim of a
live lease for one that was never granted.

**Fix.** The step that ends a wait has a request id derived from the idempotency key, so the first copy decides for all. It is the
existing cancellation that keeps a grant. To stay queued, a copy cancels a claim that does not exist, which only records that
result. A claim that has ended without this request's cancellation gives `stale_token` under a lease.

**Cost.** One record for each request with `keep_queued`, so one more commit before such a waiter learns of its grant. If that
step fails, the request gets `outcome_unknown`.

**Tests.** `HttpHoldTest.repeatsTheResultOfAWaitThatStayedInTheQueue` and `refusesARepeatedWaitWhoseGrantHasEnded`.
