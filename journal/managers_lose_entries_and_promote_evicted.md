# Managers on old disks promoted evicted replicas

**Found** by reading, and reproduced on processes by a model tester of the known bugs.

**Symptom.** Two of five managers returned on old copies while the only intact one was paused; or one of three did, beside an empty manager at a replaced address. The group started
an older history, promoted evicted replicas, and granted a held lock. The intact manager then obeyed the new leader's barrier, and marked its store as replaced.

**Cause.** A cold start accepted a majority plus one after `recovery_timeout`, and counted any process at a voter's address. A barrier's position alone cannot reveal another history that has grown longer.

**Fix.**
- A cold start waits for a report from the store of every voter. An empty manager answers only for a learner that never had a store, or for a learner of a sole voter, as after `manager recover`.
- `tenure manager declare-lost ADDRESS` ends the wait for one store. The managers pass the declaration on in their reports, and drop it when the store reports or their start ends.
- A report names a committed position, and the barrier returns the leader's entry at that index, so the receiver halts if they differ. A removed member keeps its file as `raft.log.removed`,
  because a snapshot or a reused term can hide the difference.

**Model.** The model of managers got two options: an empty manager may start at a replaced address, and only stores and true declarations count. With four addresses and one rollback, the first alone loses
a committed entry even without a timeout; both together have no violation in 2,261,546 states. Nor have three managers with two faults in turn (1,742,227 states), or five with two at once (823,232).
It does not model a sole voter's learners, or the comparison at a barrier.

**Cost.** A restart of a majority needs one command if a manager stays away or has lost its disk. Healthy partitions serve meanwhile, but none is promoted.

**What remains.** If every store with an entry is rolled back or declared lost, the rest equals a valid older group. The nodes then detect the loss.

**Tests.** `StartupRecoveryTest`: `waitsForTheFifthReportAfterTwoRollbacks`, `countsNoReportFromAnEmptyManagerAtAReplacedAddress` and `haltsAtTheBarrierOfALongerHistoryThatReplacesIt`, each with a broken variant.
Two older variants, which remove the check of appends and of a barrier's position, now also remove the new comparison. With it in place their scenarios still halt the intact manager.
`ForkedLeaderTest` therefore sends a single append or barrier, and has a variant for each older check alone.
