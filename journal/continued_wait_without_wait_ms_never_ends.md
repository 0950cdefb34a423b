# An HTTP wait that was continued without `wait_ms` never ended

**Found** by a model tester of HTTP streams and waits. A caller kept its queue position, and continued with `wait_id` and the default `wait_ms` of 0. It was still told to wait 8 s after the holder's release.

**Cause.** The server polled the primary only while time was left, and `keep_queued` then returned the `wait_id` unchecked. So the request neither saw the grant, nor renewed the lease, nor saw the wait end.

**Fix.** A request with `keep_queued` polls and renews at least once.

**Cost.** One more call to the primary for such a request whose time is already over.

**Test.** `HttpHoldTest.reportsTheEndOfAWaitThatIsContinuedWithoutWaitMillis`.
