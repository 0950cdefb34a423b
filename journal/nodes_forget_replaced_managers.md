# Running nodes forgot the managers' new addresses

**Found** by a model tester of replication.

**Symptom.** All managers had been moved with `manager replace`, and later restarted a few seconds apart. They elected a leader, but every node searched only the retired addresses, for ever.

**Cause.** A restarted manager accepts nodes before it has applied its log, and announces the members of `init`. `LeaderConnector` replaced its list by the last one from any manager.

**Fix.** Only a leader's list replaces the known addresses, because a leader has applied its log. Any other manager's list is added to them, which still lets a node find the group through one follower.

**Cost.** Until a leader answers, a node may also try retired addresses.

**Test.** `ManagerServiceTest.keepsLearnedManagersWhenRestartedOnesAnnounceOutdatedMembers`.
