# A restarted node filled its disk with staged snapshots

**Found by** a model tester of the storage engine. Three disks were 80% full, and one node was stopped for longer than the retained history. On its return it went to zero free bytes and hung.

**Cause.** A snapshot is staged beside the outdated copy, 16 were downloaded at once, and none looked at the free space. At zero bytes, the deletion of the staged rows queued behind the blocked write.

**Fix.** `SnapshotSpace` lets a snapshot start or continue only while its bytes fit above the reserve, counting those written since the last measurement. Snapshots that replace a copy run
in parallel only while twice their estimated size fits. One that has waited 10 s is abandoned, and the learner asks its primary to discard the outdated copy, under [the rule for damaged replicas](two_damaged_replicas_never_repaired.md).
A snapshot that a blocked partition waits for is exempt.

**Failed attempt.** With 10 s for every copy, 2 of 16 partitions had rejoined after 70 s. The value log reclaims a segment only if its live rows fit in half of the free space, so discarding one copy
may free nothing. After a first timeout, further copies are therefore given up after 1 s each.

**Cost.** A node below its reserve no longer catches up by snapshot, unless a partition is blocked. On a nearly full or shared disk, outdated replicas are replaced one at a time.

**Test.** `RejoinTest.stagesNoSnapshotBelowReserveAndDiscardsOutdatedCopy` and `stagesSnapshotBelowReserveForBlockedPartition`.
