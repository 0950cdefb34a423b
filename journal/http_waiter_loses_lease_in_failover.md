# An HTTP lock waiter lost its lease in a short failover

**Found** by a model tester who checked recorded histories. After a stall of 40% of the period, 4 to 6 of 20 waits ended with
`lease_not_found`.

**Cause.** The server renewed a waiter's lease only between two polls. A poll lasts a third of the period, and starts again with
its whole time on a new primary.

**Fix.** `LockRequest.renewUntilDone` renews every quarter of the period, and at least every 5 s, while it waits for a poll.

**Cost.** A waiter with a period below 20 s causes a third more renewals.

**Test.** `HttpOutageTest.renewsAWaitersLeaseDuringAnUnansweredPoll`.
