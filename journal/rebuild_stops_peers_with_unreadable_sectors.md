# A rebuild stopped both peers at their own bad sectors

Found by a model tester of [the rebuild after an unreadable sector](unreadable_journal_sector_prevents_start.md). Three replicas had a bad sector under three different keys. Each snapshot for the first stopped its source,
so the rebuild never ended and most puts failed.

**Cause.** A snapshot needed one replica that could read every row.

| Option | Verdict |
| --- | --- |
| Mark the source as damaged | That [was undone before](read_outage_leaves_replicas_damaged.md), and no replica could be the source |
| Fail only the transfer, and hand over | Puts work, but the partition stays at two replicas |
| Take the row from a secondary | Chosen |

**Fix.** The primary asks an in-sync secondary for a row that it cannot read, and puts that into the snapshot. A row stores the index of its last change. So it is the right one if that index is at most the snapshot's,
and the secondary has applied the log up to the snapshot. If the key has changed since, the transfer starts again and no longer needs the sector. The script's node was then rebuilt, and no peer stopped.

**Limits.** The source's own sector stays bad until a call or the scrub reads it. If no secondary supplies the row, or the sector is in a table of RocksDB, the source stops as before.

**Cost.** One connection per unreadable row. A secondary of an earlier commit refuses the request.

**Tests.** `LatentDamageTest.rebuildsFromTwoReplicasWithDifferentUnreadableRows` and `ValueLogStoreTest.scanNamesRowThatItCannotRead`.
