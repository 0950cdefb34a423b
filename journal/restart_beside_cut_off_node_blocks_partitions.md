# A restart beside a cut-off node blocks partitions

This bug is open, and `verification/known-issues/reserves/restart_beside_cut_off_node_blocks_partitions.py` shows it. A model tester of the core found it. All three nodes restarted while one reached only the managers, and 3 or 4 of 12 partitions stayed unavailable.

**Cause.** R7 promotes that node, and its peers then get it marked down. It is the only listed member that has not restarted, so R7 waits for it, and `declare-lost` refuses a connected node.

**Not attempted.** Nothing commits in the epoch of such a promotion, so the managers could repeat it with another replica whose log ends at the same record. That changes a rule of their log, and needs a model first.
It would not help if the cut-off node alone has the newest record, as the last primary under load often does.
