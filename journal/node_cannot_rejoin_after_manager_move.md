# A node could not restart after the managers had moved

**Found** by a model tester of the operator's tools.

**Symptom.** After the documented move of the only manager, a node crashed. `host run` restarted it with its earlier command line, and it waited for the retired address for ever.

**Cause.** A node kept the addresses that it had learned only in memory.

**Fix.** The node stores them in the file `managers` of its data directory, and starts with both lists. Reading the cluster file at every restart would have covered only `host run`.
The file also has the configured list, and is ignored if that has changed. Otherwise a directory that was copied to another cluster would contact its source.

**Cost.** None. The file is written only when a leader names an address that the node would not try.

**Test.** `NodeProcessTest.rejoinsThroughLearnedAddressAfterItsOnlyManagerWasReplaced`.
