# A recent copy and an unmounted volume lost a write

**Found** by seed 10076990 of the simulator, and reproduced on processes by a model tester of the known bugs.

**Symptom.** Two replicas were in sync. After a power loss one returned on a recent copy, and the other started before its volume was mounted. The copy was promoted at once.
After the mount the intact node served the old value too, and a held lock was granted again.

**Cause.** `ReportQuorum` took any report of a member's node for the member's answer, even one from an empty directory.

**Fix.** The managers record which store each listed incarnation wrote. While its node runs on another store, the member is absent, and R7 waits for it.
`tenure node declare-lost` accepts a connected node, and then covers only its earlier stores. A declaration lasts until the declared store returns, so a node that was
declared lost and gets a new disk needs no second one. `tenure partition recover --all` makes that declaration where it suffices, because it keeps cursors and locks.

- The record also covers a store that was found to be an old copy. It is not intact, but may have the newest log.
- A store that its node moved aside as damaged is absent too. The damage may lie in another partition, so it can hold the last good copy.
- Only the leader checks the stores. A store becomes absent only by a registration, which also invalidates that node's report, so the state machine's check
  of the reports suffices. Managers of the previous commit therefore compute the same map from the same entries.

**Cost.** One command when a replaced or damaged disk coincides with a restart of all replicas of a partition.

**Tests.** In `OldDiskRulesTest`: `waitsForUnmountedVolumeBesideRecentCopies`, `waitsForUnmountedOldCopyBesideRecentCopies` and `waitsAgainForDeclaredStoreThatReturned`, with broken variants.
`AdminCommandsTest.waitsForEarlierDirectoriesOfRunningNodesUntilTheyAreDeclaredLost` runs the commands. Scenarios that wiped a disk and restarted all nodes now declare the store lost.
