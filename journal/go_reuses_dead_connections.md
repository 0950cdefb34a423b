# Go retried on dead pooled connections

**Found** by a model tester of the HTTP API and its clients. Behind one virtual address, a gateway was paused. Each renewal took
the next idle connection to it, and the lock was lost.

**Cause.** A failover only selected the next URL. An attempt's timeout closes its own connection, and up to 31 others stayed in
the pool.

**Fix.** `failOver` closes the idle connections, as Python does.

**Cost.** New handshakes after each failure.

**Test.** `TestRetryLeavesIdleConnectionsAndGoesToNextAddress`.
