# An unreadable sector ended the node again and again

Found by a model tester of the storage engine. One sector of an archive file or of the value log failed with `EIO`. Each read ended the process without naming the file, and nothing was repaired.

**Cause.** Only a bad checksum or a short file counted as damage. Disks and checksumming file systems report damage as a failed read.

**First attempt.** Any read that failed twice counted as damage. That [destroyed intact data](read_errors_destroy_intact_data.md) when a device failed for some seconds.

**Fix.** Such a read throws `UnreadableDataException`, with the file and offset. It starts only the two repairs that give nothing up without another copy:

- A row of the value log is damage of its replica, which is deleted only once two others are in sync. The garbage collector leaves the row where it is.
- An archive block is replaced by a peer's records. If none arrive within 10 s, the process ends.
  If the rewritten block is unreadable too, while its index is readable and a peer has it, the history up to it is dropped and copied back. Without that, the tester's script still ended the node.

**Limit.** An unreadable sector in the journal, a manifest, an archive file's index or a RocksDB table still ends the process at each read. The only repair there gives up history or whole stores, and
a node cannot tell a bad sector from an outage. The message names the file, and the operator deletes `identity` to have the node rebuilt.

**Cost.** An outage of a device can cause the needless rebuild of a replica.

**Tests.** `DamageDetectionTest.replacesUnreadableBlockFromPeer`, `ValueLogStoreTest.collectorKeepsRowsThatItCannotRead` and `FileSystemDirectoryTest.distinguishesFailedReadFromDamage`.
