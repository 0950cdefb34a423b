# An acquisition under a shared lease left the write order

Found by a model tester of locks. After a wait for a lock had timed out, `transaction().acquire(name, lease).put(key, "running")` was overtaken by the
`putAsync(key, "paused")` that followed it, in 198 of 200 rounds.

**Cause.** An acquisition with an unknown outcome is cancelled by lease and name, so only one may use a name at a time. The client enforced that before
the call entered the write order: while a cancellation was in flight it polled every 5 ms, and every later write passed it.

**Fix.** The call is started at once, with a `precondition`. `BatchQueue` holds it, and the later writes to its partition, until `LockNames` has decided the name.
That happens when the earlier acquiring and releasing calls of the name are answered, and no cancellation is in flight.

- The acquisition waits only for calls made before it. A later release is queued behind it, so waiting for the name to be free would deadlock.
- A cancellation bypasses the queue, because its retry is a new call and would also wait behind the acquisition. It always follows its own acquisition's reply, so no order is lost.
- Letting the server decide was considered. It refuses a second claim of one lease, but if that refusal is lost, the cancellation releases the first claim while its holder relies on it.

**Cost.** Writes to the partition wait for that one answer, within their timeouts.

**Test.** `HoldTest.keepsAnAcquisitionThatAwaitsACancellationAheadOfLaterWrites`.
