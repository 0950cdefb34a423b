# A node that found damage could not rejoin after the managers had moved

**Found** by a model tester who followed up leads from reading.

**Symptom.** Every manager of a node's `--managers` had been replaced. The node moved its damaged stores aside, started again within its process, and waited for the retired address.

**Cause.** The new start used the configured addresses, and the learned ones ended with the old manager link.

**Fix.** Every start, also one within the process, reads [the stored addresses](node_cannot_rejoin_after_manager_move.md). Their file lies outside the stores that are moved aside.

**Cost.** None.

**Test.** `NodeProcessTest.rejoinsThroughLearnedAddressAfterItsOnlyManagerWasReplaced` covers the start that both cases share.
