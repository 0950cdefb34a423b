# A valid cursor expired while lost archive files were repaired

A model tester of the [repair of lost archive files](lost_archive_files_lose_history.md) found `cursor_expires_during_archive_repair`. Each replica lacked another file.
For 1 to 2 s a cursor from before those files got `CURSOR_EXPIRED`, and then it delivered every change.

**Cause.** A replica reported every index before its last gap as missing, although it had the earlier records and was copying the gap. The same answer made a reader of the earliest change skip them,
failed a start at a time, and started the snapshot of `snapshotIfExpired`.

**Fix.** A replica with intact records before a gap answers `NOT_CURRENT` for them, also to a lag request, until every running peer has answered that it has nothing more, or space has run out.
A replica without such records answers as before, so a long rebuild delays no expiry. After each chunk of a gap all peers are asked again, because one that lacks its end may have its start.

**Cost.** If all replicas lost the same file, the expiry waits for their answers to each other. A peer that does not answer prolongs the wait, [within a bound](reader_hangs_behind_unreachable_repair_source.md). A start at the earliest change waits for a repairing replica whose history is the longest.

## A source that returns

A replica does not wait for a stopped or suspected peer; the client does, for 30 s. If that peer was the only source of the gap and itself lacked the reader's record, it could answer the reader
before the other replicas knew that it was back. All three then reported the record as missing. This was found by reading, and reproduced in the simulator with a late map update and with cut links.

**Fix.** `HISTORY_MISSING` carries the state of the sender's gap: unconfirmed while an assigned node has not answered its repair, and confirmed once all have. A reader does not expire while a replica with its
record reports an unconfirmed gap, unless another reports a confirmed one. A lag request gets `NOT_CURRENT` from the former. The state takes a field that was 0, which older clients ignore.

**Rejected.** `NOT_CURRENT` for every unconfirmed gap would block a start at the earliest change while a node is down. `NOT_CURRENT` from every repairing replica would delay each expiry for a whole rebuild.

**Cost.** If no replica can get an answer from all others, a cursor that is really lost gets `UNAVAILABLE` after 30 s instead of `CURSOR_EXPIRED`. A start at the earliest change or at a time waits for 2 s,
as it does for a stopped replica, and then uses the history that is retained.

**Test.** `ArchiveRepairFeedTest`, for the returning source `deliversEveryChangeIfSourceReturnsBeforeItsMapUpdate` and `deliversEveryChangeIfReaderReachesSourceBeforeItsPeersDo`.
