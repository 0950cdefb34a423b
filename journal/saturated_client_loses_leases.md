# A saturated client loses its leases

Found by the fault harness: `failover.yaml` on 8 cores lost leases from its cold start on, and the docs answered that it needs 12.

## Measurements

The schedule's cluster and load, for 30 s after the warm-up, with seed 690376858, on 8 cores of a machine whose other 24 were busy. Each row is one run.
They show what happens beyond capacity; an idle machine has more.

| Version | Leases lost | Failed calls | Operations/s of 17,500 |
| --- | --- | --- | --- |
| 6fa1a076 | 2,670 | 172,722 | 9,659 |
| af71338d | 2,721 | 145,690 | 12,611 |
| With the two changes to the client | 0 | 39,047 | 17,000 |
| The same | 0 | 51,893 | 18,958 |
| And with divided compiler threads, on a machine that had become less busy | 0 | 14,371 | 19,163 |

The first guesses were wrong. Confirmed reads had not caused it, since 6fa1a076 fails alike. The generator's allocation stalls of 2.5 s are too short to cost a lease of 10 s.
Nor were the nodes the queue: a new HTTP caller mostly got its puts through in under a second, while the generator's took over 10 s.

## Causes

The client's event loops waited for a CPU 80% of the time, and did work that grew with their backlog.

| Cause | Change |
| --- | --- |
| An iteration started up to 8,192 queued calls before it read a response or ran a timer. Cold and starved, that takes seconds, and a renewal needs several iterations | The tasks of an iteration end after 20 ms, the age at which a poll already counted as old. New calls then wait, and renewals do not |
| After each redirect, the next call to start, often a renewal, first passed over all incomplete calls. That was a third of the loops' samples | Only a write whose own predecessor has an outdated route does so. Others leave it to the pass at the end of the iteration |
| Each node's JVM started compiler threads for the whole machine. The 18 optimizing ones took twice the CPU time of the six event loops, despite nice 5 | `dev` and `host run` divide those threads among their nodes |

The two changes to the client were measured together.

**Cost.** An iteration with over 64 tasks reads the clock once per 64. A single node that restarts beside idle ones compiles on fewer threads.

**Tests.** `NettyEventLoopTest.runsADueTimerBeforeTheEndOfASlowBacklog` fails without the first change, and `LocalClusterTest` checks the third.
The second changes only the work done, so no test shows it; `RoutingTest.keepsTheOrderOfPipelinedWritesAcrossARedirect` covers the order that it must keep.
