# A partition waited for a node whose store was declared lost

The simulator found it, in seed 15003187. A node registered on an empty mount point, and was destroyed. The simulated operator ran `declare-lost` 0.2 s later, and the partition stayed down beside an intact member.

**Cause.** The node still counted as connected, so the declaration covered only its earlier store, as the reply and the command's output say. The simulated operator ignored that field, and never declared the node itself.

**A failed attempt.** I first let the restart rule excuse a node whose listed store is declared lost. The seed passed, but `OldDiskRulesTest.reportsOnlySyncedRecords` failed: the node's new store may have copied
the log meanwhile, and so may hold the best one. The rule is right to wait for it.

**Fix.** The simulated operator repeats the command until it covers the node, as `status` tells a real one to. The timeout of the liveness check is unchanged.
