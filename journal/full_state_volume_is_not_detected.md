# A full `state` volume was never noticed

Found by a model tester of the storage engine. With `state` on its own volume, no put got `disk_full`. All three volumes reached 0 bytes, deletes queued behind the blocked batch, and the status stayed healthy.

**Cause.** `DiskSpace` measured only the journal's file system. The metric `tenure_disk_free_bytes` measured a third one, the data directory's, so the alert missed both stores' volumes.

**Fix.** `DiskSpace` measures both stores, each against its own reserve, and the node is nearly full if either is. History still depends only on the journal's disk: deleting it would free nothing on the other.
The metrics describe whichever of the three file systems has the smallest share free.

**Cost.** One more `statvfs` per measurement.

**Test.** `DiskSpaceTest.fullStateDiskRefusesPutsButCostsNoHistory`.
