# A node that exited during a flush hung for ever

Found by a model tester of the assumptions about libraries. On a slow disk, a node that got SIGTERM or a failed journal sync logged its exit and never ended.

**Cause.** `Runtime.halt` and `System.exit` stop all Java threads and then call C's `exit`. RocksDB's exit handler joins its flush thread, which was inside the Java listener `FlushBarrier` and so could never return.

**Fix.** Once RocksDB has registered its handler, `NativeCalls.skipExitHandlers` registers `_exit` itself with `on_exit`. Handlers run last first and get the exit code, so the process ends there.

Calling `_exit` at each place that ends a server was the first idea. It would miss the next such place, and every program that embeds a node. Java's shutdown hooks still run, since they precede `exit`.

**Cost.** In a JVM that has opened a state store, C exit handlers that were registered earlier do not run. `on_exit` needs glibc.

**Test.** `RocksStateStoreTest.processEndsWhileFlushThreadIsInBarrier`, with `exit` and `halt`.
