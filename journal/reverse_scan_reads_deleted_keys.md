# Three costs in the state store

## A reverse scan stepped over deleted keys

A model tester deleted 400,000 keys and asked for the newest remaining one. Each call took 180 to 650 ms, 22 to 32 times the forward scan, and 16 such callers delayed another scan to 1.4 s or more.
Only forward scans used and recorded `EmptyRanges`. Both directions now share one `Scan`. In one run of the same script, both then took 10 ms, and the other scan 21 ms.

**Test.** `RocksStateStoreTest.skipsFewEntriesPerScanOfQueueWithManyDeletions`, in both directions.

## One unpaced flush ended the pacing of checkpoints

A model that read RocksDB's source found that lowering the limiter's rate keeps its credit. One period at the "unlimited" 2^40 B/s left 5.5 GB. A paced flush of 32 MB took 2,140 ms at first, and 153 and 159 ms after an unpaced one.
The high rate is now 2 GiB/s, which leaves 10 MiB. The effect on latency was not measured.

**Test.** `RocksStateStoreTest.pacesFlushAfterAnUnpacedOne`.

## A compaction could not be cancelled

The JNI attaches the cancel flag only at the first `setCanceled`, after a running compaction has bound its own. `SpaceReclaimer` now sets it at construction. This was found by reading, and has no test: with 300 MB, a stop showed no clear difference.
