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

## A burst of backlog readers

The test of the backlog reader opened 64 stalled readers at once, and allowed 500 ms per poll. A change of the managers shifted its seed, and it failed. It was first given a lighter workload, and the old workload a bound of 2.5 s. Both changes are undone.

A model that had not written that change ran the old workload on seeds 1 to 16, with a pool of 16 MiB. The burst takes the pool to between 87% and 91%.

| Effect | Seeds |
| --- | --- |
| The healthy reader waits 1.8 to 1.9 s, until the stalled streams are closed | 1, 2 and 12. The others wait at most 100 ms |
| Another principal cannot charge 1,000 bytes | 12 for 1.7 s; 1 and 13 for 60 ms |

So the failure was the product's, and the old test had passed by its seed. By reading, `BacklogReader.canRead` admits a read of up to 512 KiB for every stream that is within its share, and later holds back a stream whose own 16 KiB exceed it.

**Fix.** No read is admitted without its memory:

1. A stream is charged for its pending reads.
2. Under pressure, a read is limited to the unused share, but is at least 32 KiB or one record. A stream reads a cached chunk again in parts if it exceeds that limit.
3. `SharedReads` applies that limit also to a read that it shares.
4. Only a stream without pending output may exceed its share.
5. A stream whose unused share is below 512 KiB is checked on every tick, not every fourth, because its reads are smaller.

The table gives the old workload in the simulator, on seeds 1 to 16. The pool's use is sampled every 20 ms during the burst. The rate is that of the healthy reader in the second after its first 10 changes.

| Parts | Seeds with a wait above 500 ms | Highest use of the pool | MB/s |
| --- | --- | --- | --- |
| None | 3 | 97% | 0 on 3 seeds, otherwise 9.0 to 18.8 |
| 2 | 1 | 116% | 1.8 to 18.8 |
| 1, 2 | 4 | 124% | 0 to 18.8 |
| 2 to 5 | 0 | 107% | 4.0 to 18.8 |
| All | 0, and the longest wait is 48 ms | 88%, and 82% once the burst has ended | 5.6 to 11.9 |

The first guess, that parts 1 and 2 suffice, was wrong. By reading, a small read waited for another stream's large one and got all its records. Parts 3 to 5 were not measured separately.

**Cost.** Under pressure, a healthy reader is up to 40% slower than it typically was (5.6 against about 10 MB/s on the worst seed), and streams share fewer frames. Nothing was measured on real processes.
By reading, enough idle streams can still fill the pool with one record each, until the stalled ones are closed.

**Test.** `servesABacklogReaderBesideStalledOnesOfItsPrincipal`, in its original form, passes on all 16 seeds.
