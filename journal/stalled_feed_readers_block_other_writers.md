# Stalled feed readers got other principals' writes refused

Found by running the script of [stalled readers](stalled_feed_readers_exhaust_memory.md) with further transactions and ten times the readers. With 700 stalled connections, another principal's transaction of 4 MB got 429 with a share of 0.

**Cause.** `FeedStream.canCopy` let a stream with an empty socket take a large frame until the pool was completely full, but every share is 0 from 90% on. Stalled streams were closed after 2 s, and the next ones took their memory at once. A read of the
backlog had the same flaw: an idle stream is within its share, whatever the read returns.

**Fix.** `ExcessOutput` sums the unsent output of each principal's streams that are over their share. Under pressure, a stream takes a large frame beyond its share, or reads backlog records above 512 KiB that exceed it, only while that sum is below 1/32 of the pool. Every
stream in the sum sends its output or is closed within 2 s, so a waiting stream gets its turn, and other principals' streams do not wait at all.

**Rejected.** Requiring `hasMemory()` would make a healthy reader of many partitions wait without an error under any lasting pressure.

Holding back every backlog read was a regression, found by a model tester: 80 slow readers kept the sum above its limit, and a fast reader of their principal fell to 2 to 3 MB/s. `StalledFeedReaderTest.servesABacklogReaderBesideStalledOnesOfItsPrincipal` shows that.

**Cost.** A healthy reader still takes turns with the stalled streams of its own principal.

**Test.** `StalledFeedReaderTest.leavesOtherPrincipalsTheirShareOfAPrimary`. On real processes, 40 transactions of 4 MB beside 700 stalled streams took at most 0.65 s each.
