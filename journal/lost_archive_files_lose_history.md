# Different lost archive files on three replicas lost intact history

`missing_archive_files_lose_history` and `damaged_last_archive_sectors_lose_history` were found by model testers of the [earlier repairs](damaged_archive_indexes_lose_history.md). Each replica lacked another file, or its last sector.
Every record was intact twice, but the oldest were dropped everywhere and a cursor expired.

**Cause.** A node dropped all history up to such a file. It could not trust the earlier files: they may hold truncated records that only the lost file replaced.

| Option | Verdict |
| --- | --- |
| Compare the record before the gap with a peer's | No proof for a quiet partition, whose last archived records are in doubt on every replica |
| Trust records that adjoin | Wrong: a lost file can have replaced 5 to 10, between intact files with 1 to 10 and 11 to 20 |
| Store each log's epoch ranges in the manifest | Chosen. An epoch and an index identify a record, so the check needs no peer |

**Fix.** The base still moves to the last gap, and the ordinary history copy starts there. The records before it stay indexed if their epochs match, and are served to peers. When the copy reaches them, the base falls
to the next gap. So a node also keeps history that no peer has. The intact blocks at the start of a damaged file are kept too. A running node reads all indexes again, because chains of blocks pass through the file.

**Limits.** A reader from before all three gaps [waits](cursor_expires_during_archive_repair.md) until one is closed. Before a node has written its first manifest with epochs, it drops as before.

**Cost.** A few bytes per partition and primary epoch in the manifest. An earlier commit takes a repaired archive for damaged.

**Tests.** `LostArchiveFileTest`, `DamageDetectionTest.keepsBlocksBeforeDamagedEndOfFile` and `LatentDamageTest.copiesRecordsOfDifferentLostFilesOnAllReplicasOfPartition`.
`neverReturnsTruncatedRecordsThatOnlyMissingFileReplaced` replaced records within one epoch, which no primary does; it now uses a later one.
