# Lock sets

A job needs a machine, a tool and a fixture. In a model's evaluation, two workers that took them in opposite orders deadlocked until their wait of 5 s ended. A Java transaction acquired only one lock,
and HTTP several only in one partition and without a wait.

## The algorithm

The options were compared by reasoning, and only the first was built.

| Option | Verdict |
| --- | --- |
| The client takes partitions in order: one transaction each, or if that is refused, a turn in each lock's queue under one lease | Chosen. No deadlock, no starvation, and no new format, so it works at feature level 2. A waiting set holds its earlier locks |
| Wait for one lock while holding none, then try the others | Nothing is held during a wait. But a free lock with a queue refuses every try, so a set with two busy locks never completes |
| Try all partitions in parallel, and fall back to the order | One round trip instead of one per partition. But two sets without a wait can each get a part and both fail, and each conflict writes grants only to release them |
| A server queues the set | One record also under contention, but only within a partition, and the client would still need the order |

The cost is one commit per partition: 100 locks in about 50 partitions take 39 to 50 ms with their release, and 3 to 6 ms with one hash tag.

A set is a list of leases, not of `Lock` objects. With those, releasing the last lock of a partition would end its lease, and the next renewal would report the whole set as lost.
The leases share one group of loss callbacks, or the release of a healthy partition would not wait for the callback (R20).

## HTTP

The HTTP API calls the same class. Its idempotency keys could not be kept: two copies of a request may run on two servers, and the one that fails would release the locks that the other has delivered.
Adopting the grants with the same secret has the same flaw. So each attempt is independent.

A plain retry would then be refused by its own lost attempt, for a whole period. Instead each attempt has a secret of its own, by which the caller cancels it before the next.
That secret is a field of the body and not the usual header, because Python and Go use one header for all their holds, and a cancellation by it could release another thread's lock.

The first version left a timer in the HTTP server for two periods for each lock that a set had waited for: ending the server's local hold counted as a loss. It was found by reading, and the hold is now discarded as released.

## Not built

One lease for a worker's locks in all partitions. `LockSetHold` has its single deadline and loss callback, but it cannot grow, and its leases renew on separate timers.
