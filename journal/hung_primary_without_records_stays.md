# A primary whose row loads hung kept its partitions

**Found by** the simulator (seed 10063806), and reproduced on real processes by a model tester. The primary's disk stopped answering reads. No increment of an uncached key
succeeded in 30 s, and status said `healthy`.

**Cause.** Such calls wait for a row before they create a record, and a primary judged its own disk only by records that its journal had not synced.

**Fix.** The workers of the state store are tracked. If the oldest load or write of rows is unfinished after 3 s, the node reports its primaries as stalled and itself as impaired,
and [the leader moves them](primary_without_outgoing_links_stays.md). The reads of scans, snapshots and expiry get 9 s, because one may have to pass millions of deleted rows on a healthy disk.

**Rejected.** Letting the node hand over by itself, as it does for a late journal. A write stop under overload strikes every node, and they would pass the primaries around. The leader suppresses at most a tenth of the nodes.

**Cost.** One entry in a set per batch of state work.

**Test.** `StalledPartitionTest.replacesPrimaryWhoseStateStoreHangs`.
