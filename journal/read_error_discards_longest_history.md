# A read error made a node give up the longest history

Found by a model tester of the [rebuild after an unreadable sector](unreadable_journal_sector_prevents_start.md), which had introduced it. On four nodes with equal `retention_bytes`, a busy partition had displaced a quiet one's history on two replicas.
The third had a read error for 15 s and moved its stores aside, so a cursor expired.

**Cause.** The leader took complete history under equal settings for equal history. But `retention_bytes` limits a node, and a replica that has deleted for it still reports its history as complete.

**Fix.** Only a peer without `retention_bytes` counts. Comparing first indexes would be exact, but a node that cannot read its manifest does not know its own.

**Cost.** With `retention_bytes`, a node with a bad sector waits for the operator.

**Limit.** For one `retention` after a limit was raised or removed, a peer could still have less than it reported. [A later fix](rebuild_confirmed_by_settings.md) covers that and the cost.

**Test.** `ManagerServiceTest.confirmsRedundancyOnlyOfEvictedNodeWhosePeersHaveItsHistory`.
