# Testing shared locks, lock sets, transactions and jobs

A model that wrote none of these features used them as the docs describe, on three real nodes, and read their code.

## Found

**Cancelled claims moved a job to the dead-letter prefix before any worker saw it.** A waiting claim is a poll that the primary holds for up to a second. It outlived
a cancelled future, a closing client and an HTTP caller without an idempotency key. Each such poll took the next job and released it, which used an attempt:
five closed connections moved a job with three attempts. So stopping a pool of workers could dead-letter whatever was submitted in that second.

| Option | Verdict |
| --- | --- |
| Return the attempt when an undelivered grant is released | Not built. It also covers a job that arrives during the cancellation, but the release would have to load and write the count, and counts could fall |
| End the poll with `CancelWait`, by prefix and secret | Chosen. It needs no new operation or record, and a node of 0.2.0 ignores it. Another poll with the same secret returns empty and is repeated |

The first version skipped a closing client, on the wrong guess that its connection closes at once. It waits for its calls, which the second that `close` took showed.

**A cancelled lock set was delivered without some of its locks.** `POST /v1/lock-set-cancellations` released the grants, but left the waiter and the lease under which the set waited.
The request later got 200 with both locks while one was free, and the other stayed held for its period. The cancellation now finds a waiter by its secret too, and ends that lease.
An acquisition with a `unique_secret` fails when it loses a lease, since starting again would undo the cancellation.

**A grant without time left stayed held for its whole period.** Each run with faults had one response with `valid_for_ms` 0; in the one examined, the feed showed the grant live for another 20 s.
By the code, a server does not renew a grant over 3 s after the end of its wait, counted from a lower bound of the request's arrival, and then states no time. That cause is not confirmed:
the first guess was a failover, but one case came before or within a second of the first kill, on an overloaded machine. Python and Go took the response for an ended grant. They now delete its lease.

Two behaviors were only undocumented: `retryLater` delays a job that was submitted again, and releasing one lock of a set by its token does not end the holder's `LockSet`.

## Held

| Tried | Checked |
| --- | --- |
| 16 Python threads through a proxy that drops 4% of replies, for 25 s, and for 50 s with three kills of a node | Held weights, no lock left, the total of 2,425 bounded transfers, each of 851 jobs finished once or dead, rising attempts, no early claim |
| The same for 48 s after the fixes, with two kills of all nodes | The same, with 1,442 transfers and 448 jobs |
| 300 cancellations of a set in Java, also through a gateway, and 200 deadlines in Go; interruption, close, revocation | No lock left |
| 10,000 shared holders; sets of 128; reads of 4 MiB; 500 pipelined gets of 60 KB | Listings, snapshots and results are complete |
| A continuous backup restored to 5 partitions, and its backup to 3, with job keys of 1,024 bytes | Attempts and delays continue |
| The command line of 0.2.0 on a new cluster; the new one on 0.2.0 and at feature level 2 | The feed omits only shared grants; refusals are immediate |
| Roles with partial prefixes | No get, dead letter, job row or other principal's set is reachable |

Not tried: slow links, forced recovery, and a full disk.
