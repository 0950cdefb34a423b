# Client retries, failover and callbacks

The client must retry without breaking R10, find a new primary within milliseconds of its promotion, and cost almost
nothing when 12,000 instances are idle. Unless a figure is given, an option below was rejected by reasoning and not built.

## Definite or unknown

A call counts its attempts and the attempts that a node refused without evaluating them. A failure is definite only when
the counts are equal. A write accepts a final result only from its latest attempt: a deposed primary's "condition
failed" or "nothing to delete" says nothing about an attempt that is on its way to the successor.

`OVERLOADED` fails a single call at once. A retry budget was rejected, because a silent retry reorders pipelined writes
of one key although the caller sees no failure; other retries did so too, until [writes got an order](write-order.md). Renewals, releases, scans and batches have few calls in flight and
are retried with backoff.

The server chooses lease ids, so an acquisition whose reply is lost cannot be cancelled by id. The first version let
that lease expire, which could block a lock for an hour. The call now reports `OUTCOME_UNKNOWN`, continues under the same
request id for 30 s, and releases the grant when the reply arrives.

## Finding the new primary

| Option | Verdict |
| --- | --- |
| Every client subscribes to map changes | 12,000 deltas for each change, mostly to idle clients |
| Fetch the map with backoff | Adds half a backoff interval to the stall, and a short interval is a storm |
| Long-poll the secondaries of stalled partitions | Chosen |

The poll starts when the primary's connection fails or an attempt is 250 ms old, which is before the servers' 500 ms
failure timeout. One 100 ms tick, which runs only while calls are incomplete, replaces a timer per call. A lock waiter has no
overdue attempt, so it probes after three silent ticks and polls after five. The first version looked for stalls before
it counted the tick's silence: in simulation a waiter took 601 ms to follow a promotion at 500 ms.
Other calls probe less often, because their probes [overloaded a large cluster](scale.md#probes-that-cause-the-stall).

## Callback threads

Completing futures on the event loop would let user code stop renewals. A single callback thread deadlocks when a
continuation joins another future, and a pool task per completion costs a wake-up per call. Each loop therefore has one queue with one
wake-up per iteration, and adds a thread when the queue has not drained in 5 ms. Blocking calls bypass the queue, and each
loss callback gets its own thread.

The drift discount leaves only 2 ms between the local and the server's deadline of a 1 s lease, less than a timer's and a thread's
latency, so the loss timer runs 25 ms early.

## `lock run`

A JVM that is killed or paused cannot end its child, and `ProcessHandle.descendants` misses orphans. The command runs in
its own session, and a shell watchdog ends that session when the JVM stops sending deadlines.

The first version started the command and then told the watchdog its pid, with relative timeouts. The test that kills the
JVM right after the command's first output then failed in one of two runs: the command survived. The command now starts only after the
watchdog confirms, and deadlines are absolute, so that a pause of the JVM before a write cannot extend one.
A command that kills the JVM as its first action survived 20 of 20 runs before the change, and none of 20 after it.

## Measurements

Temporary closed-loop programs on JDK 25, 512 B values, on a 32-core machine whose load average from other work was 50 to 60.

| Case | Result |
| --- | --- |
| One client, 2,048 calls in flight, against a node that answers at once; four 3 s runs, the first cold | Puts: 241k, 288k, 541k, 655k per second. Gets: 343k, 515k, 505k, 592k |
| Cost per call in the last two runs | 1.3 µs on the loop, 1.2 to 1.5 µs on callback threads (which also submitted the calls), 1.2 KB allocated |
| The same against `tenure dev` | Gets: 203k, 223k, 412k, 456k per second. Puts: 20k, 50k, 48k, 70k |
| One get at a time against `tenure dev`, p50, three alternating runs | Blocking 179 to 271 µs; `getAsync().join()` 256 to 377 µs |
| 12,000 clients in one JVM, 4,096 partitions, 150 nodes in the map, one connection each | 67 KB of heap each; 1.6 ms of event loop CPU in 3 idle seconds |
| Longest put, 32 writers, three nodes, one killed | 250, 179, 263 ms; the target is 200 ms |
| The same, one paused | 528, 523, 537 ms |

No connection was reopened in the six fault runs.
