# The submission queue

## Problem

`StartDelayShedder` refused the calls that had waited for a client's event loop, once that wait had been over 500 ms and growing for 2 s ([admission by time](admission-by-time.md)). A cold JVM's loop is that late far below the cluster's capacity.
A [cold start of 12,000 clients](where-the-time-goes.md) had 46,097 failed calls, against 7 without the shedder.

It existed because every task of the loop waited in one queue. Timers and responses passed that queue, but these did not:

- the steps of a new connection, and the report of a closed one, on which a renewal may wait;
- `renewLease`, and the renewals of the HTTP API;
- the delivery of a lock, a lease or a renewal's result, which so waited for the backlog a second time.

## Decision

What the application submits waits in a `SubmissionQueue`, one for each loop. One task takes 5 ms of it and then queues itself again, so the loop's own queue stays short.

| Question | Answer |
| --- | --- |
| What keeps its order? | Calls, scans, releases, the withdrawal of a cancelled acquisition, and `close`. A release that passed its holder's fenced writes would make them fail (R22). The lease is renewed until the release starts |
| What bounds the memory? | Each client's limits, as before. With hundreds of clients on a loop those add up to gigabytes, so the queue also refuses beyond 160 MiB: what one client with the default limits may have, or 320,000 gets |
| When does a call's timeout start? | When the loop starts it, as in 0.2.0. Counted from the submission, a lasting backlog would send only calls that have no time left |

| Rejected | Reason |
| --- | --- |
| Looser thresholds for the shedder | No delay tells a cold loop from an overloaded one: both are late and falling behind |
| A second, urgent queue in `NettyEventLoop` | Every task of the transport would have to choose one, on servers too, and the simulator would not run it |

## Result

One generator with 300 clients started cold on one CPU, at 17,500 operations/s of `factory` with 600 leases and 2 readers, against three warm nodes. One run of 30 s each.

| Client | Failed calls | Leases lost | Worst second's p99 | Calm after |
| --- | --- | --- | --- | --- |
| 974cac74 | 104,490 of 525,000 | 0 | 6.4 s | 11 s |
| With the queue | 0 | 0 | 3.7 s | 22 s |

`bench/saturation --scale 0.1 --warmup 28 11000:10 44000:60 5000:10` lost no lease and evicted no replica, with a goodput of 10,700 at 44,000 (one run beside other work). The cold start on many machines has not run again.

**Cost.** The backlog is served instead of refused, so it lasts longer. A loop that stays overloaded delays its calls by 160 MiB of work before it refuses any.
