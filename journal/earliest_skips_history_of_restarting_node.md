# A start from `earliest` skipped the history of a restarting node

**Found by** a model tester of disk faults. Two disks of a partition were replaced, and the third node restarted while they copied its history.
A start from `earliest` silently omitted that history, and a start at a time expired.

**Cause.** Such a start waited only 2 s for a node outside the in-sync set, so that it would not fail beside a dead node after ordinary retention.
It could not tell retention from a copy in progress.

**Fix.** A replica that still searches for older records says so in its `HISTORY_MISSING` notice. The 2 s timeout applies only if some replica has answered without saying so.
Otherwise the reader waits, and fails with `UNAVAILABLE` like one with a cursor. Earlier clients ignore the new value.

**Cost.** While every running replica lacks history and a node that may have it is down, these starts are unavailable until it returns or is declared lost.
A replica that has no room for more history does not search, so its answer still starts the timeout.

**Test.** `HistoryRepairTest.delaysEarliestStartUntilNodeWithLastCopyReturns` fails without the fix. `startsFromEarliestBesideStoppedNodeIfHistoryWasDeleted` checks the prompt start.
Two tests of `ArchiveRepairFeedTest` expected the skip where a cursor gets `UNAVAILABLE`. They now expect `UNAVAILABLE` for `earliest` too.
