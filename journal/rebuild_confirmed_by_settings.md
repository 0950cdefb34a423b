# A rebuild after a bad sector depended on settings instead of history

Both cases were known from reading [the earlier fix](read_error_discards_longest_history.md). Soon after a limit was raised, a node was rebuilt although its peers had less history. And while `retention_bytes` was set, it was never rebuilt, even if that limit had deleted nothing.

**Cause.** The manager leader compared the present settings.

**Fix.** Each node reports its retention, and the replicas that have deleted history within it. The leader needs one peer with complete history, no such deletion and at least the same retention. A node of an earlier commit is judged as before.

**Limit.** While a size limit shortens the peers' history, the node still waits for the operator. Comparing first indexes would rarely end that wait: each node deletes whole files at its own times, so
among many partitions the node almost always has the only copy of some records.

**Tests.** `RedundancyCheckTest`.
