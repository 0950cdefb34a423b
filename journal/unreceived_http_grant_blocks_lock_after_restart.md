# An HTTP grant that nobody received blocked its lock after a restart

Known from reading, and shown on real processes by a model tester of the known issues. The reply to an acquisition with a TTL of 10 minutes was lost, and all nodes restarted. The retry got `outcome_unknown`, and the lock stayed held.

**Cause.** The server [may neither repeat nor replace that token](unreceived-grants.md), and left the release to the caller. But the error named the lease only in its message, and lacked the generated secret, without which a deletion only revokes.
The Python and Go clients retried the error for 30 s and released nothing.

**Fix.** The error has `lease` and `release_secret` if the request created the lease. Both clients then delete that lease at once, and acquire again if their wait lasts.

**Why the server cannot release it.** A retry and a delayed duplicate of an answered request are the same bytes. After a duplicate the caller works under the grant until the deadline that it was told. Only the caller knows which it sent.

**Why it cannot return a grant either.** A new token ends the grant under which the sender of a duplicate works, and two valid tokens break the feed's order of grants and fenced writes.
The old token is safe only if no history was lost. After a restart of all replicas the primary cannot know that: if all of them returned with older disks, the lost history may have issued higher tokens.
So for a caller that deletes nothing, the lock stays held for its TTL, as it does for a holder that has died.

**Tests.** `HoldStateTest.namesTheLeaseButNotTheTokenOfAGrantThatIsNotRepeated`, `test_unreceived_grant_is_released` and `TestUnreceivedGrantIsReleased`.
