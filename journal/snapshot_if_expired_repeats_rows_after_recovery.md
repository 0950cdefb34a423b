# `snapshotIfExpired` repeats all rows after any forced recovery

Found by a model tester of the operator's tools. A recovery that lost no write made a reader get all 20 rows again, under their earlier ids. It is open.

**Cause.** A node refuses every cursor below the new generation, and nothing records where the kept history ended. A reader that has seen a lost record needs the older rows again, to undo it, and the two cases cannot be told apart.

**A fix** needs the last position of the kept history in the partition's configuration, which changes the managers' entries. It must also cover a recovery that deletes damaged keys. It was not attempted.
The manual had promised the repetition only for a lost record, and now states it for every recovery.

**Test.** The script of the same name.
