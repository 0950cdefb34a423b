# `manager replace` could not reach a leader that was being replaced

**Found** by a model tester of the operator's tools.

**Symptom.** The successor of the leader failed before it voted. Every further replacement timed out, and the undo advised emptying the leader's directory.

**Cause.** The command went only to the group's addresses, from which the first replacement had removed the leader.

**Fix.** Each manager's response names the leader, and every command follows that. A manager that still votes may be the new address.

**Test.** `StartupRecoveryTest.replacesAFailedSuccessorOfTheLeader`.
