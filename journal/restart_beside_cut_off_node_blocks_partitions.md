# A restart beside a cut-off node blocks partitions

**Found by** a model tester of the core. All three nodes restarted while one reached only the managers, and 3 or 4 of 12 partitions stayed unavailable.

**Cause.** R7 promoted that node, and its peers then got it marked down. It was the only listed member that had not restarted, so R7 waited for it.

**Fix.** The leader submits the promotion only once each candidate reports a connection to another replica, or is down, and at the latest after 5 s. A node that is down still reports its log. No rule of the managers' log changed.

**Rejected.** Repeating the promotion with another replica changes such a rule, and needs a model.

**What remains.** The partition waits for the link if the cut-off node alone has the newest record, as R7 demands, or if the cut begins between the promotion and the first join.

**Test.** `RestartOfAllNodesTest.servesBesideNodeThatReachesOnlyTheManagers`.
