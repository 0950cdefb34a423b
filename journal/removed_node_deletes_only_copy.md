# A removed node's volume deleted the last copy

**Found** by a model tester of replication.

**Symptom.** After an outage two nodes had lost their disks, and the third started before its volume was mounted. `tenure node remove` accepted the third. Started on its volume, it
registered under a new id and deleted all of its replicas, without any `--accept-data-loss`.

**Cause.** Both the removal and the registration looked only at the node's latest store. A node deletes the replicas that are not assigned to its id, and a new id has none.

**Fix.** The leader refuses a removal while an in-sync set lists the node under an incarnation that was not declared lost. It refuses a registration whose store is any recorded
store of another node id, and a new id to any store that has registered before, which its journal shows. The node exits with 2 and keeps its data.
Both checks precede the log entry, so stored entries replay unchanged.

**Cost.** Removing a node that is listed and lost its disk takes `tenure node declare-lost` first.

**Tests.** `OldDiskRulesTest.refusesRemovalOfNodeWhoseVolumeIsUnmounted`, with a broken variant, and `StoreRulesTest.refusesEveryStoreOfRemovedNode`.
