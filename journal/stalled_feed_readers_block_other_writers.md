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

## Still open: a burst of backlog readers

The test of the backlog reader opened 64 stalled readers at once, and allowed 500 ms per poll. A change of the managers shifted its seed, and it failed. It now adds readers only until the pool is under pressure, which is a lighter workload.

A model that had not written that change ran the old workload on seeds 1 to 16, with a pool of 16 MiB. The burst takes the pool to between 87% and 91%.

| Effect | Seeds |
| --- | --- |
| The healthy reader waits 1.8 to 1.9 s, until the stalled streams are closed | 1, 2 and 12. The others wait at most 100 ms |
| Another principal cannot charge 1,000 bytes | 12 for 1.7 s; 1 and 13 for 60 ms |

So the failure was the product's, and the old test had passed by its seed. By reading, `BacklogReader.canRead` admits a read of up to 512 KiB for every stream that is within its share, and later holds back a stream whose own 16 KiB exceed it.
No fix was tried. `servesABacklogReaderOnceABurstOfStalledOnesIsClosed` keeps the old workload, but bounds the wait by 2.5 s.
