# A stale report unassigned the only node with the history

A model tester of disk faults found it: 12 and 17 of 32 partitions lost their history. It is the second cause in [the journal of the unmounted source](unmounted_source_ends_history_copy.md), which has its fix and test.
