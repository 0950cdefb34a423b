# An error told a caller to end the lease of another lock

Found by a model tester of the fix for [unreceived HTTP grants](unreceived_http_grant_blocks_lock_after_restart.md), which had introduced it. A caller took lock B under the lease of lock A. After a restart, the retry's error named that lease.
A caller that deleted it freed lock A while it still relied on it.

**Cause.** The primary took any lease that an acquisition had created for one that this request had created.

**Fix.** The primary names the lease only if the claim's own record created it, which the lease's id shows. For any other lease the message no longer advises ending it. The HTTP API also omits the field if the request named a lease.

**Test.** `HoldStateTest.namesNoLeaseThatTheAcquisitionOfAnotherLockCreated`.
