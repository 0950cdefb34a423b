# A long-running command exited with 1 when its JVM failed

Found by a model that reviewed the launcher. Exit code 1 means "lock held" or "not found". With `-XX:MallocLimit`, `lock acquire` gave it when native memory ran out.

**Cause.** The JVM aborts after a crash, but exits with 1 after a failed native allocation. Only short commands have a parent that maps that code, because a parent would not receive the signals that the others need.

**Fix.** The launcher passes `-XX:OnError=kill -ABRT %p`, so both end with 134.

**Limit.** The JVM must still be able to start a shell. It also exits with 1 if its start fails although the trial start just before it succeeded.

**Test.** `.ci/check-launcher`.
