# A valid cursor expired while a replica was cut off from its peers

Found by a model tester of [the fix for hanging readers](reader_hangs_behind_unreachable_repair_source.md), which caused it. Two replicas had lost one archive file, and the third a later one. While the third
could not reach the others, a reader that reached all three got `CURSOR_EXPIRED`. After the cut, the same cursor delivered every change.

**Cause.** A replica whose remaining sources were all suspected reported its gap as final.

**Fix.** [The notice carries the state of the gap](cursor_expires_during_archive_repair.md#a-source-that-returns). With it, the tester's script gets `UNAVAILABLE` after 30 s of the cut, and all 160 changes afterwards.

**Limit.** A start from `earliest` during the cut begins after 2 s at the retained history, as it does while a replica is stopped.

**Test.** `ArchiveRepairFeedTest.reportsUnavailableHistoryIfPeersCannotReachOnlySource`.
