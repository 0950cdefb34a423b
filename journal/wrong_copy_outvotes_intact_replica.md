# A wrong replica and its copy outvoted the intact one

Known from reading the scrub (KB8), and listed by a model tester of the known issues. A row that is wrong but has a valid checksum, as after a lost write, travels in a snapshot. At the next scrub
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
