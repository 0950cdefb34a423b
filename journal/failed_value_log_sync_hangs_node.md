# A failed sync of the value log deadlocked the node

Found by a model tester of the assumptions about libraries. One `fdatasync` failed on RocksDB's flush thread. The node logged nothing, kept its ports and its lock, and ended only by SIGKILL.

**Cause.** `FlushBarrier` cannot make a flush fail, so it called `Runtime.halt`. That runs C's `exit`, and so RocksDB's exit handler, which joins the flush thread: the caller of `halt`. The code was also 1 instead of 3,
and the message stayed in the log queue.

**Fix.** The exit handlers are skipped, as [the other hang](sigterm_during_flush_hangs_node.md) describes. `ProcessHalt` flushes the log queue and halts with 3.

**Cost and limit.** None. In a JVM that embeds nodes, this failure still ends the JVM: returning from the listener would make an index durable whose values are not.

**Test.** `RocksStateStoreTest.processEndsWhileFlushThreadIsInBarrier`, with a real process.
