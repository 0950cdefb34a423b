# A paused instance of `PostgresMirror` blocked the others

**Found** by a model tester of the examples. An instance was paused in the first claim of a shard. Another had mirrored nothing 60 s later.

**Cause.** A new owner ends the transaction that locks the shard's row, which it finds through that row. A row whose insertion is uncommitted is invisible, but still blocks another insertion.
The advisory lock around the schema's creation could be kept in the same way.

**Fix.** Both statements run with auto-commit, so PostgreSQL commits them without a further message of the instance.

**Cost.** None.

**Test.** `PostgresMirrorTest.mirrorsBesideInstancesThatArePausedAtTheirStart`.
