# Damaged indexes in three different archive files lost intact history

Found by a model tester of the [repair of archive blocks](archive_damage_in_different_blocks_loses_history.md). One bit flipped in the index of one file on each replica. Every record was intact, but the oldest were dropped everywhere and a cursor expired.

**Cause.** Without a file's index, a node dropped its history up to that file before it had a copy of anything.

**Fix.** The index is derived data, so the node rebuilds it from the file's blocks, and needs no peer. It then rewrites the file and the manifest. After a crash between the two, the checksum fails and the index is rebuilt again.
An index that fails with `EIO` is treated alike, because nothing is given up for it.

A block does not store its reset count. The rebuilt index has the log's present one, which is safe for an older block too: all retained records are in later files, whose blocks override it.

The blocks must fill the file exactly. Skipping zeros would accept the padding of a repaired block, but also a zeroed range of blocks.

**Limit.** A model tester of this fix zeroed the last sector of a small file, which holds the end of the last block too. The rebuild then fails, and the history is dropped as for a missing file.
A fix must fetch records whose number and epoch the node does not know. [A later one](lost_archive_files_lose_history.md) does.

**Cost.** The file is read twice and written once.

**Tests.** `rebuildsIndexFromBlocks` and `ignoresRecordsFromBeforeResetInRebuiltIndex` of `DamageDetectionTest`, and `LatentDamageTest.repairsDifferentBlocksOnAllReplicasOfPartition`.
