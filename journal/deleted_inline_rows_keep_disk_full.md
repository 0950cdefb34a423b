# Deleting keys did not free a full disk

Found by a model tester of the storage engine. More keys than the value log's index holds filled three disks of 250 MiB. All deletes succeeded, but the tables stayed, and puts were still refused a minute later.

**Cause.** Only a compaction frees a row in RocksDB. One had filled the disk, after which RocksDB refuses each compaction whose input exceeds the free space. And with puts refused, no further writes would have started one.

**First attempt.** Table size, write buffer and `max_compaction_bytes` were bounded by the reserve, and `SpaceReclaimer` compacted ranges with deletions while the disk was nearly full. One disk still reached 0 bytes, and RocksDB asked for 137 MiB:
no option bounds a compaction of level 0, which under a fast load had nearly all the data as input.

**Fix.** Those two changes stay. In addition, the size of level 0 and the level below it is added to the reserve, so puts stop while that compaction still fits. The reclaimer also empties level 0, which returns that space to puts.

Stalling writes by `hard_pending_compaction_bytes_limit` was rejected, because it would slow large stores that have plenty of space.

**Cost.** Puts are refused earlier by that size, and may resume after a compaction without any deletion. While the disk is nearly full, compactions take up to half of the time. With a reserve under 2 GiB, tables and write buffers are smaller.

**Tests.** `RocksStateStoreTest.freesDeletedRowsOnlyBelowReserve` and `DiskSpaceTest`.
