# A drained, stopped node blocked the withdrawal of a revocation

A model tester's lead, reproduced in the simulator. The credential stayed revoked until `node remove`.

**Cause.** A withdrawal waited for the file of every node that was not removed or declared lost.

**Fix.** It skips a node that is down and drained, as the feature level does. If that node returns with the entry in its file, the credential is revoked again.

**Test.** `ManagerServiceTest.withdrawsRevocationAlthoughADrainedNodeHasStopped`.
