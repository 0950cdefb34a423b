# The copy of history stopped when space returned in steps

**Found by** a model tester who was reproducing a listed limit about restarts, which no longer held. Each node's disk filled in turn, and space returned
first to 2.2 reserves and then completely. Each node copied 2 of 17 MB and stopped for good. After the third node a fresh cursor expired.

**Cause.** The flag that led to a download was cleared as soon as zero bytes fitted, and the first refused chunk counted as the end of the history.

**Fix.** A refused chunk leaves the replica *limited by space*. It continues whenever the store's size limit has risen by an eighth since that refusal.
The [mechanism](history_not_copied_back_above_reserve.md) is the same for every cause of missing history.

**Cost.** None beyond that mechanism's. A replica that is limited by space does not make the cluster degraded, because a cluster whose history is bounded
by its disks would never be healthy.

**Test.** `HistoryRepairTest.continuesCopyWhenSpaceReturnsInSteps`, which also checks that nothing is copied in a loop at the limit.
