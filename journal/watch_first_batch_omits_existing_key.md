# A watch's first batch omitted an existing key

Found by a model tester of the clients. Forty slow watches had filled the client's buffers. The first batch of a new watch then had no row for its key, which means that the key is absent.

**Cause.** A watch's state is a page of locks and then one of keys. Without free memory, a watch reads further pages only when its consumer polls. That poll was answered with the first page alone.

**Fix.** The queue makes no batch until it has the whole state, or the watch's own 1 MiB is full. The poll that finds no batch lets the watch read on.

Reading the whole state at open was rejected: each prefix watch that nobody polls would hold 1 MiB beyond the shared limit.

**Cost.** Without free memory, the first batch takes a further round trip after the first poll, so a poll with timeout 0 returns none.

**Test.** `ReaderMemoryTest.putsTheWholeStateIntoAWatchsFirstBatchWithoutFreeMemory`.
