# A new `host run` started its gateway beside the draining one

`host_run_replaces_draining_gateway` was found by a model tester of the operator's tools.
After a killed `host run`, the next one's gateway found its port in use, exited with 2, and stayed down.

**Cause.** The wait for the old process read its pid file at each poll. A gateway deletes that file before it has drained its HTTP port.

**Fix.** `LocalProcess` keeps the handle that it has found until that process has exited. A zombie counts as exited only once its last thread has ended, because its command line disappears before its ports close.

Searching all processes for the data directory was rejected: a container's server can have the same path.

**Limit.** A gateway that has deleted its pid file before the new `host run` starts is not found.

**Test.** `LocalProcessTest.followsForeignProcessWithLongCommandAfterItsPidFileIsDeleted`.
