# A wrong replica and its copy outvoted the intact one

Known from reading the scrub, and listed by a model tester of the known issues. A row that is wrong but has a valid checksum, as after a lost write, travels in a snapshot. At the next scrub
the source and its copy agreed, and the only intact replica was deleted.

**Cause.** The vote counted replicas, but a copy is no independent evidence.

**Fix.** A replica stores the node whose snapshot it installed, and reports it with its digest. Such a replica votes only against that source. Once a scrub finds all digests equal, the primary returns the report, and the replica deletes the
mark. Without an independent majority nothing is deleted, and the alert fires at every scrub.

| Option | Verdict |
| --- | --- |
| Keep the source only in the primary's memory | A restart or a handover would forget it |
| Never delete the mark | After any rebuild, a third of all mismatches could never be repaired |
| Prefer the row with the higher version | Right for a lost put, and wrong for a lost delete |

**Limit.** The tie is not resolved: one original against another says nothing about which is right. The right data is kept, but a wrong primary serves its row until the operator empties its node.

**Cost.** Until the first scrub after a rebuild, a fault of the third replica is reported but not repaired either. One row per copied replica, which earlier releases ignore.

**Tests.** `LatentDamageTest.keepsIntactReplicaThatWrongReplicaAndItsCopyOutvote` and `countsVoteOfCopyOnceScrubHasConfirmedIt`.

## Moves still deleted the intact replicas

Checking the claim that the right data is kept showed it false. Every new replica is a copy of the primary. In a scenario, draining both secondaries between two scrubs replaced them by copies of the wrong row, and a get returned the old value.
A drain during a reported tie deleted the last intact replica too.

**Fix.** The managers delete a moved replica once its successor is in sync. So a primary admits a fourth member only after a scrub, begun since the move, has found the three equal. An outvoted primary is repaired first, and a tie stops the move.
The scrub runs beside the copy. It is repeated after 10 s, then 20 s and so on, if a digest was lost.

My first version stopped every move on real processes, and `AdminCommandsTest` failed. Each review set the scrub's due time to the present, just after the reading that the tick compared it with. In the simulator the two are equal.

**Cost.** Each move reads the partition's state once on all three replicas, and waits for the slowest.

**What remains.** A tie needs an operator, because two originals that differ hold no evidence of which is right. A copy that was taken before its source was outvoted stays until the next scrub.
A failed or evicted replica is replaced without a scrub, since two members cannot outvote each other. So the right row is lost only if both intact replicas fail or are evicted before a scrub, or one does and the other during the tie.

**Tests.** `WrongRowMoveTest`.
