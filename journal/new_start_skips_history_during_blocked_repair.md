# A start from `earliest` skipped history during a blocked repair

A model tester of the archive's repair found it: while a link was cut, a reader got 111 of 160 changes without an error. It has the cause, fix and tests of [the start beside a restarting node](earliest_skips_history_of_restarting_node.md).
