# A test of forced recovery failed on a busy machine

**Found** by a run of all checks on a busy machine.

**Symptom.** `AdminCommandsTest.recoversPartitionByForceFromOnlyRemainingReplica` expected "lost its data" in a status that did not have it yet.

**Cause.** The test waited for "waiting for node-0,". A new manager leader gives every node a grace period, in which a node that has not registered yet is not named as missing.
So that text did not imply that node-1 had registered with its empty directory.

**Fix.** The test waits for one status that shows both registrations and the wait. Its assertions and timeouts are unchanged, and the product needed no change.
