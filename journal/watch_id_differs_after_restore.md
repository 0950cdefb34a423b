# A watch reported another id for a restored key

Found by a model tester of the operator's tools. `tenure watch KEY` printed `1.32265127889366.kY250` for a restored key whose id in the feed, and before the restore, was `2.8.kY250`.

**Cause.** The watch of one key loaded its first row with a get. A get removes the key's origin from the lease field, and the id is made from that origin. A scan keeps it.

**Fix.** The watch loads the row with a scan that ends right after the key, so every snapshot row now has one source. Returning the origin from a get would have changed the most frequent response, and every caller would have had to remove it.

**Cost.** Opening a watch of a key takes a scan thread on the node instead of the row cache.

**Test.** `BackupCommandsTest.keepsChangeIdsThroughRestoresAndRefusesConsumerCreatedAfterBackup`.
