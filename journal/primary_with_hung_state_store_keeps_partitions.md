# A primary whose state writer hung kept its partitions

**Found by** a model tester of the storage engine. Syncs under one node's `state` hung while its journal worked. A minute later its partitions refused puts with
`commit_queue is full`, every scan timed out, and status said `healthy`.

**Cause.** The backlog of unwritten rows closed the commit window, so no record was ever late. Scans open their views on the blocked writer.

**Fix.** The writer is tracked like [the readers](hung_primary_without_records_stays.md). When a batch or a view has been the oldest unfinished task for 3 s, the node
reports a stall, loses its primaries and is suppressed, which evicts it.

A hung flush is not timed, because a paced flush is slow on purpose. It affects no call until the store stops the writer.

**Cost.** None beyond that mechanism's.

**Test.** `StalledPartitionTest.replacesPrimaryWhoseStateStoreHangs`, with scans.
