# A retried consumer reset or deletion applied twice

**Found** by a model tester of the HTTP API and its clients. A reset to `latest` and a deletion were repeated with one
`Idempotency-Key`, as the manual advises after a lost response. Each time the consumer missed 10 of 10 changes.

**Cause.** The three routes never read the header.

**Fix.** Each of these calls is some reads and one deciding transaction. That transaction now carries the key, so a later attempt
gets the recorded result, although it prepared another transaction. An attempt that ends earlier, for example because the change
is already skipped, sends a transaction without effect under the key, which finds an earlier attempt's result or blocks a delayed
one. Before the commit the server checks that the caller is still connected.

A first draft would have let a repeated attempt delete the overlays of the definition that it had just read, which is in use. The
cleanup now runs only if the result's index is above that definition's version.

**Rejected.** Refusing the header, which breaks callers that follow the manual, and leaves them no safe retry.

**Cost.** A refused call with a key commits a record. Its repetition is refused too, but may get `condition_failed` instead of the
first code.

**Test.** `HttpConsumerTest.appliesARepeatedChangeOnce`.
