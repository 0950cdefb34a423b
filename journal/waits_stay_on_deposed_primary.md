# Waiting claims and lock waits stayed on a deposed primary

**Found by** a model tester who cut a primary off from the other servers while idle clients still reached it. A waiting claim missed a job for 30 s, a lock waiter got its lock 8.6 s late,
and an HTTP waiter lost its lease.

**Cause.** A long poll never counts as stalled in the client, and the old primary answered its probes. With no other call, the client never asked for a new route.

**Fix.** A primary that [may have missed a promotion](readers_stay_on_deposed_primary.md) stops serving, and so returns every call that it holds, as a deposed one does.
It serves again when it hears the member or a manager leader, and has committed its records.

**Rejected.** Refusing polls only when a commit or read is late: an idle partition has neither.

**Cost.** None in availability, since that primary can neither commit nor confirm a read. The waits move about 2.5 s after the cut.

**Test.** `StalledPartitionTest.movesWaitingClaimFromPrimaryThatIsCutOff` and `resumesServingWhenMemberReturnsWithoutManagers`.
