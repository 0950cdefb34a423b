# A valid cursor expired while lost archive files were repaired

A model tester of the [repair of lost archive files](lost_archive_files_lose_history.md) found `cursor_expires_during_archive_repair`. Each replica lacked another file.
For 1 to 2 s a cursor from before those files got `CURSOR_EXPIRED`, and then it delivered every change.

**Cause.** A replica reported every index before its last gap as missing, although it had the earlier records and was copying the gap. The same answer made a reader of the earliest change skip them,
failed a start at a time, and started the snapshot of `snapshotIfExpired`.

**Fix.** A replica with intact records before a gap answers `NOT_CURRENT` for them, also to a lag request, until every running peer has answered that it has nothing more, or space has run out.
A replica without such records answers as before, so a long rebuild delays no expiry. After each chunk of a gap all peers are asked again, because one that lacks its end may have its start.

**Cost.** If all replicas lost the same file, the expiry waits for their answers to each other. A peer that does not answer prolongs the wait, [within a bound](reader_hangs_behind_unreachable_repair_source.md). A start at the earliest change waits for a repairing replica whose history is the longest.

**Limit.** A replica does not wait for a stopped peer; the client does, for 30 s. If that peer is the only source and itself lacks the reader's record, a reader can still expire between its return and the map update that announces it. This was not reproduced.

**Test.** `ArchiveRepairFeedTest`.
