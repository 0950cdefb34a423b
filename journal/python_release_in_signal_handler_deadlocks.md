# A release in a Python signal handler deadlocked

**Found** by a model tester who tried failures reported against other systems. 4 of 42 workers hung in their SIGTERM handler, and
their `on_lost` never ran.

**Cause.** Python runs a handler on the main thread, which may hold a mutex of the client, as inside `is_held()`.

**Fix.** The client's mutexes are reentrant. A plain flag marks a hold as stopping before any event is set, because an event has a
mutex of its own.

**Not fixed.** A handler that closes the client during the few instructions in which `lock.lost.wait()` holds the event's own
mutex can still block.

**Cost.** None.

**Test.** `test_signal_handler_can_release_inside_is_held`.
