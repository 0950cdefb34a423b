# Loss callbacks started after the next grant

Found by a model tester of locks. A client with 8,000 locks of 3 s was cut off, and each `onLost` blocked. 7,367 callbacks started under the next holder, up to 4.6 s late.

**Cause.** The event loop submitted each callback to a pool. With every thread blocked, each submission started a platform thread, and took about 0.5 ms on that busy machine.
The margin was 25 ms plus 12% of the period, whatever the number of callbacks.

**Fix.** The loop only queues a callback in `LossThreads`. A dispatcher thread starts workers, and for a queue of more than 32 also virtual threads, where the JVM has them.
Whichever thread is first takes the next callback. The loss timer also runs earlier by the time that all registered callbacks need to start: 10 µs each with
virtual threads and 250 µs without, at most an eighth of the period.

| Option | Verdict |
| --- | --- |
| Only the earlier timer | 8,000 platform threads take longer than a period of 3 s |
| Only virtual threads | The client supports Java 17, and user code can occupy every carrier |
| A parked thread for each registered callback | Exact, but a process with 100,000 locks would run out of threads while healthy |

**Condition.** No rule can start unboundedly many threads in a bounded time. Without free carriers, as on Java 17, the JVM must be able to start one thread per blocking callback
within 12% of the period plus that advance. `isHeld()` and fencing do not depend on it.

**Cost.** Two idle threads per JVM while any callback is registered. With thousands of callbacks, leases are renewed up to twice as often.

**Tests.** `LossThreadsTest`, and `HoldTest.startsLossCallbacksEarlyEnoughForSlowAndFailingThreadStarts`.
