# Closing a client skipped a concurrent release

`close_skips_concurrent_release` was found by a run of the project's tests, in which `LeaderElectionTest.closedLeaderStopsBeforeItsSuccessorIsElected` hung. The lock stayed held after `close`.

**Cause.** By reading: closing starts the loss callbacks, and then releases the hold unless that has been done. Another thread released it in between. Its task then waited for the callbacks behind the
task that completes the close, and ran on a stopped client.

**Fix.** Closing always sends its own release. A second one names the same grant, and has no effect.

**Test.** `HoldTest.releasesOnCloseBesideAConcurrentRelease` forces that order in simulated time.
