# A rebuild repeated for ever

**Known from** reading [the hold on history](campaign-gaps.md), and reproduced as a scenario. The primary's disk had room for 1 MiB of history, and a throttled snapshot took longer than the writes needed to fill it. The learner had not joined after 90 s.

**Cause.** The hold yields when the history outgrows the free space. Each snapshot was then useless on arrival, and the next one took as long.

**Fix.** A learner that is ordered to download a snapshot, and has stored no record since its last one, downloads it without the rate limit at either end. It still may not use its disk reserve.

| Option | Verdict |
| --- | --- |
| A hold that never yields | A stalled learner would fill the primary's disk |
| The learner stores the log beside the snapshot | It removes the dependency, but needs a log that starts ahead of its state, in every path of recovery |

**Cost.** The repeated snapshot competes with calls for the disks and the network.

**Limit.** It still repeats if even an unthrottled copy is slower than the writes that fill the disk.
The two simulator seeds that were filed under this bug had another cause: joins and scans ran at the configured rate, and the liveness check did not allow for it. They were not replayed, because their traces have changed.

**Test.** `SlowRebuildTest.joinsAlthoughThrottledSnapshotOutlastsHistoryThatFitsOnDisk`.
