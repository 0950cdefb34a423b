# Ending a hold

Release 0.1.0 kept one holder in the log, but not in the applications. These cases were reproduced on real processes, except the last.

| Case | Result |
| --- | --- |
| `client.close()` released renewed locks and ran no `onLost` | The README's machine ran on under the next holder |
| Another client called `releaseLock(name, token)` | Two holders had `isHeld()` true for 11 s |
| A client's clock was slowed by 8.3%, chrony's default limit | Two holders for 0.8 s |
| A frozen primary set a deadline, then adopted its secondaries' later time (in a model) | The lease expired before the period that the client counted |

The checks missed them because simulated clients released only their own locks and never closed, their clocks drifted like the servers', and the
invariant looked at `isHeld()`, which `close()` did clear, instead of at work that only `onLost` stops.

## Who may release

| Option | Verdict |
| --- | --- |
| Every release by token is a revocation | Breaks `lock acquire` followed by `lock release`, and every HTTP holder |
| Revoke only leases that have been renewed | Every hold is unrenewed at first, so a job of 50 ms is unprotected. The model finds two holders |
| Compare client ids | HTTP callers have none |
| A secret for each grant | Deleting the lease would bypass it |
| A secret for each lease, chosen by the call that creates it | Chosen |

A release without the secret revokes the whole lease, also one that has other locks and keys. Revoking a single grant would need a second deadline and a
way to tell the holder; a refused renewal already does both. It also replaced the `CheckToken` that the client sent for each lock of a shared lease at every renewal.

The secret has 63 random bits. It guards against mistakes within one principal, since other principals are refused anyway. Only grants and revocations
store its hash, because rows are rebuilt from those two. HTTP takes it in a header: a query parameter ends up in proxy logs.

An acquisition under an existing lease first ignored its secret. An HTTP caller that sent the header only there believed its hold protected, while a release by the
public token ended it at once. Such an acquisition is now refused unless the secret is the lease's. Adopting it instead would lock out the lease's other users.

`releaseLock` still returns nothing, because a result would change the type of its future. The command line reads the lock afterwards, which also gives the time left.

## Closing

The first design made `close()` wait for the callbacks. That is not enough: `isHeld()` turns false first, so a worker's try-with-resources releases the lock while
`onLost` still runs, after an ordinary loss too. So the wait is in the one method that sends releases, for the whole lease.

Renewing while a callback runs was rejected: a callback that hangs would keep the lock for ever. A callback that calls `close()` on a closing client returns at once,
or it would wait for itself. For the same reason a release does not block while a callback of its lease runs: the lease's callback starts before its locks are marked as lost, and
one that closed those locks waited for itself and never stopped its machine.

A hold that a transaction suspends reports its loss only if that transaction is refused. Closing released it without waiting for the answer, so after a refusal `onLost` never ran.
Closing now reports the loss at once, also if the transaction then commits.

After a process pause, a worker could see `isHeld()` false and close its hold before the event loop ran the loss timer. That counted as a release, so `onLost` never ran, for any lock
of a shared lease either, and work that only the callback stops ran on under the next holder. A release now compares the deadline with the clock first. The simulator missed it because its
actors run on the event loop, behind the overdue timer, and `HoldersAreToldFirst` takes any release as proof that the holder has stopped.

## The deadline

A reply states the time left of the *committed* lease when it is sent, and the client counts 88% of it from the call's first send. A delay on the server
therefore counts twice. The send of the answered attempt would be a valid start too, but was not model-checked.

| Cost | Before | Now |
| --- | --- | --- |
| Stall that a lease survives, computed for the latest renewal (38% of the period) | 62% less 25 ms | 50% less 25 ms |
| Time left below which a new grant is renewed before it is returned | Half of the period | A third, so a 1 s lease still works at a commit latency of up to 290 ms |

Renewing earlier would restore the first row, at the price of more renewals from every holder. `HoldRulesTest` keeps a 1 s lease through 30 stalls of 400 ms.

Over HTTP the caller counts from before its wait, so the 12% applies to the wait too, and after 7.3 periods of waiting nothing is left until the caller renews. Exempting
the wait is unsafe by the same amount. The node measures the wait on its unslewed clock, or the margin would apply twice.

`System.nanoTime` stops during a suspend, and Java 17 cannot read another clock. Trusting the wall clock would lose every hold at a step, and reading `/proc/uptime` in each
`isHeld()` costs system calls. So a jump of the wall clock against the monotonic one only triggers that read. This is tested with injected clocks, not with a real suspend.

`deadlineNanos()` converted with the offset from before a suspend until some thread had read the clock, which an idle event loop does once a second. A holder that compared it with
`System.nanoTime` believed in an expired hold for that long. Reading the offset now checks for a suspend too.
