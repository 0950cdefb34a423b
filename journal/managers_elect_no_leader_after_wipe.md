# The managers elect no leader after a wipe that follows a cold start

The simulator found it, in seed 15018684. It is open.

All three managers lost power twice. Two became current, and one of those the leader. 0.1 s later that one's disk was wiped, while the third was not yet current. The simulated operator's `manager declare-lost` was accepted, but no leader was elected in 30 s.

**Suspected cause,** from the trace alone. One current manager is no majority, and the other waits for a leader instead of a cold start, so the declaration has no effect.

**Test.** `ExpectedFailuresTest.managersElectNoLeaderAfterWipe`.
