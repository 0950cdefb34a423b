# Readers stayed on a replica whose log reads hung

**Found by** a model tester of the feed. Reads of one node's journal hung while its syncs worked. Resumed readers got heartbeats but no change, and status said `healthy`.

**Cause.** `StallDetector` watched syncs and the state store's workers, but not the log's readers.

**Fix.** It also tracks the oldest unfinished read of the journal or archive. After 3 s no replica of the node is current, so feed readers and watches move, and the node reports itself as impaired.
The managers suppress at most a tenth of the nodes, so status now also names an impaired node that is not suppressed.

**A regression.** A model tester of this fix (`slow_log_reads_starve_feed_readers`) delayed each read of the disk by 4 ms. One read of the log then took thousands of them and over 3 s, so its reader was sent from replica to replica and got nothing.
The timer now restarts with every completed read of the disk. `DiskLogStoreTest.changesIdOfOldestReadWithItsProgress` covers that.

**Rejected.** Reporting the node's primaries as stalled: status would call partitions unavailable that serve every call.

**Cost.** Readers that were live, and needed no read, move too. If the reads of all three replicas hang, they wait as for an unavailable partition. A start at a time whose search is the read that hangs fails at its timeout.

**Test.** `StalledPartitionTest.redirectsReadersOfNodesWhoseLogReadsHang`.
