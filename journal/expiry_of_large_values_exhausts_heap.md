# The expiry of large values ended every replica

Found by a model tester of the storage engine. 300 values of 1 MiB expired together on heaps of 400 MiB. Each primary in turn ran out of memory, again after every restart.

**Cause.** A sweep pinned the whole rows of 256 keys until its commit, only to compare their deadlines. Deletions and conditions pinned whole values too, and nothing counted those bytes.

**Fix.** Each place that holds loaded values now has a bound that does not depend on the number of keys.

| Holder | Bound |
| --- | --- |
| A pinned key | It keeps a value above 256 bytes only while a get or a claim waits for it. Such a call reloads a dropped value. Reading a dropped value fails an invariant, so it cannot become an empty result |
| Values that wait behind an earlier load | Above 4 MiB, one reader loads the oldest rows only |
| Rows read from the page cache on the event loop | They stop 4 MiB above the cache's capacity |
| A reader's batch | It counts decompressed bytes |

Smaller slices of a sweep would have left a transaction's 128 deletions, which cannot be split.

**Cost.** A sweep still reads each value once. Many simultaneous gets of large uncached values use one reader at times.

**Tests.** `LargeRowMemoryTest` and `StateStoresTest.countsDecompressedBytesOfLeadingValues`.
