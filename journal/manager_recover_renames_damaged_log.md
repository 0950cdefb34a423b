# `manager recover` changed files without `--force`

**Found** by reading, and reproduced by a model tester of the known bugs.

**Symptom.** The command renamed a damaged `raft.log`. It also cut a torn tail, and rewrote the header.

**Cause.** It opened the store as a starting manager does.

**Fix.** It only reads. `--force` then replaces the file atomically.

**Test.** `UnreadableStoreTest.recoveryChangesNoDamagedOrTornFileWhenItOpens`.
