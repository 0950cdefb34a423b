# A node with a full disk and a small heap ran out of memory

**Found by** a model tester of the storage engine. One node's disk was full while the others kept taking puts. With a heap of 400 MiB it exited with `OutOfMemoryError` after about 110 MB.

**Cause.** A secondary accepted records until twice `max_uncommitted_bytes` were waiting for its disk, which is 128 MiB whatever the heap. Each waits in its log's tail and again in the
journal's buffer, which grows by copying. A hung sync has the same effect, and the same limit applies to rows that wait for the state store.

**Fix.** The limit is at most a sixteenth of the heap. Beyond it a secondary drops records and asks for them again, as before.

**Cost.** With a heap below 2 GiB, a secondary whose disk falls behind starts to drop records sooner.

**Test.** `DiskLoadTest`.
