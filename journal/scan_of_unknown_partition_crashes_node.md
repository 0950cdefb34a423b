# A scan of an unknown partition made a node exit

`scan_of_unknown_partition_crashes_node` was found by a model tester of the guards. A frame of 70 bytes listed a partition beyond the count.

**Cause.** The validator had the check, but a scan of several partitions was split before the primary validated it, and its parts have no list.

**Fix.** The same as for [the denied key](long_denied_key_crashes_node.md): validation on arrival.

**Test.** `InvalidFrameTest.refusesScanThatListsAnUnknownPartition`, whose node ends without the fix.
