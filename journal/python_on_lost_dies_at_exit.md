# Python's `on_lost` was killed when the program ended

**Found** by a model tester of the HTTP API and its clients. A lock was lost, the main thread left its `with` blocks, and the
process exited with 0 before a callback of 100 ms had stopped the machine.

**Cause.** `on_lost` ran on the deadline thread, a daemon that nothing joined.

**Fix.** Whichever thread first sees the loss starts a non-daemon thread for the callback, and only then sets `lost`. That
includes `is_held()`, because its caller can end the program before the deadline thread wakes. If no thread can start, the
callback runs on that caller's thread. `close()` waits for the callbacks up to the client's timeout.

**Rejected.** Joining in `release()`: a callback that waits for the releasing thread would deadlock. An `atexit` hook: the
children of `multiprocessing` skip it.

**Cost.** A callback that never returns keeps the process alive.

**Test.** `test_on_lost_completes_before_exit`.
