# `onLost` was dropped at a thread limit

Found by a model tester who followed up leads from reading. While `pthread_create` failed for a second, as at a container's `pids.max`, a lock was lost. Its callback never ran.

**Cause.** The callback's thread was started on demand. The `OutOfMemoryError` was only logged, and the callback stayed counted as running, so the release was never sent either.
`CallbackQueue` had the same mistake: it counted a thread that had not started, and its futures then waited for the next callback.

**Fix.** Registering a callback reserves it in `LossThreads`, which then keeps one idle worker, and a dispatcher that runs no user code. So the first callback needs no new thread,
and the dispatcher repeats a failed start every 5 ms for the others. A worker whose callback returns takes the next. If not even the dispatcher has started, the event loop repeats the submission.
`CallbackQueue` uncounts the thread, and its next check tries again.

Running the callback on the event loop as a last resort was rejected: if it blocked, the process would lose all its other holds without a report.

**Condition.** While no thread can start, a callback waits for an earlier one that blocks.

**Tests.** `LossThreadsTest.runsOneCallbackAtTheThreadLimitAndTheOthersAfterIt` and `completesQueuedFuturesOnceAThreadCanStart`.
