# A second failed read deleted the last copy of history

`second_read_error_drops_last_history` was found by a model tester of the fixes to disk faults. Two brief read errors on one archive block made a node drop all history up to it, which its
peers on smaller disks did not have.

**Cause.** A follow-up of [the repair of unreadable sectors](unreadable_sector_is_never_repaired.md) gave up a block that failed again after its rewrite, if a peer had that block. Giving it up drops all earlier records too.

**Fix.** That change is undone. The node exits at such a read, and deletes nothing.

**Test.** `DamageDetectionTest.exitsInsteadOfDroppingHistoryIfARepairedBlockIsUnreadable`.
