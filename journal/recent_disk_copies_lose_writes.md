# Two recent disk copies lost an acknowledged write

**Found** by a model tester of clients' histories. The guarantees had excused the case as an assumption.

**Symptom.** With the manager paused, two replicas' disks were copied. A put and a lock of ten minutes were acknowledged. Everything stopped, two nodes returned on the copies,
and the intact third returned after `recovery_timeout`. All three then served the earlier value, and a second caller got the lock.

**Cause.** R19 detects a copy by a counter that the managers commit. While they are unreachable the counter stands still and the partitions keep committing, so no bound on
the age of an undetected copy exists. R7 nevertheless let two "intact" reports outvote an absent member after a timeout.

**Fix.** No timeout promotes. The leader submits a promotion only when every in-sync member has reported from the store that it wrote, or was declared lost, and one is intact
(`ReportQuorum.allowsPromotion`). New entries always carry `Timeout.RUNNING`, so stored entries with another value replay as before.
A longer timeout, or a lock holdoff after a promotion without a report, would only have narrowed the window or hidden one of its two effects.

**Cost.** After all replicas of a partition have stopped, a machine that does not return keeps the partition unavailable until `tenure node declare-lost NAME`. It used to cost 10 s.

**What remains.** A copy that is started in place of its original counts as that store. If every in-sync member is replaced so, or wrongly declared lost, the result equals a valid
older cluster, and no rule can tell. Tokens still rise, and an original that returns saves its records.

**Tests.** `OldDiskRulesTest.waitsForThirdReportAfterTwoRecentCopies` now waits two minutes, and the variant "Two reports suffice" fails it. The simulator's exemption for these losses is deleted:
a run ends early only if the faults have destroyed every in-sync copy, and each absent member was declared lost (`invariantRejectsPromotionBesideUndeclaredMemberThatLostItsData`). The model of disks has no violation of the rule with `strict=1 timeouts=0 own_store=1`.
