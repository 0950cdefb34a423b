# Testing HTTP batches, the created Java client, and leases in Python and Go

A model that had not written these features used them on 5bde9fa0: three nodes, a manager and a gateway, 16 partitions, TLS, two cores of a busy machine.

## Found and fixed

| Fault | Cause and fix |
| --- | --- |
| A batch write that reused an idempotency key with its keys reversed was applied again, with status 200 | A part's request id had its index in the whole batch. It now counts only the parts of its partition, so the primary sees the reuse |
| Python: an acquisition with a `holder` that JSON cannot encode ended its lease, with all keys and locks | The handler for interrupts also caught the `TypeError`. The arguments are now encoded before it |
| Python: an interrupt during a release under a lease, or just after the grant, left the lock held while the lease was renewed. Found by reading | That handler covered only the request. One now covers the whole acquisition and the release |
| Python: `partitions="12"` read partitions 1 and 2 | A string is iterable. It is now a `TypeError`, as for `prefixes`, and so is a string of `kinds` |

## No fault

| Test | Result |
| --- | --- |
| Batches of a restricted principal on a node and a gateway, internal keys, malformed operations, 1,001 operations, 4 MiB and 4 bytes more | Clear refusals, and a write with one forbidden key wrote nothing |
| `TenureClient.create` with 2,000 writes of one key and 80 MiB queued for 3 s, to a node and to a gateway | In order; none refused; cancelled acquisitions and campaigns left no lock; the meters counted all 2,082 writes |
| The same with a wrong token, no TLS, a silent endpoint, and 60 closes at random times during the connection | Prompt errors; no lock or thread left |
| `tenure lease renew` with ended and repeated ids | As documented |
| Threads that share leases and contend for two locks, two candidates, an observer, batch puts, and two exactly-once instances that abort 2% of batches and leave 2% unacknowledged. Two Python runs of a minute, with 5 kills or pauses of nodes | 1,344 grants and 305 terms; no second holder or leaked lock; each of 18,600 keys delivered once |
| The locks, puts and consumers in Go during the second run, with 1,325 cancelled or failed acquisitions | 887 grants; no second holder or leaked lock; each of 8,640 keys delivered once |

## Left as it is

- A batch get of 136 absent keys and then 864 values of 1 MiB requests all of those values and drops nearly all. Twelve at once got 200 or 429 within 5.3 s, and other gets took up to 0.53 s meanwhile.
  A smaller round would cost every batch of small values more round trips.
- Cancelling the future of a `commitAsync` that waits for the first connection does not withdraw the transaction, though it withdraws a `putAsync`. Cancellation is promised only for acquisitions.
- `tenure lease renew` with an id that no lease can have exits with 2, and may have renewed the ids before it.

Not tested: a slow link, a batch of which only some partitions stay unavailable, and a class path without Micrometer.
