# Loosened checks of the clients and the command line

A model that read the history since 0.1.0 listed checks that had been loosened. This is their state.

| Check | What had changed | Now |
| --- | --- | --- |
| `SupervisedProcessTest.doesNotStartTheCommandAfterItsDeadline` | Deleted. Its replacement ran only the watchdog's script | Restored with all real processes, as `startsCommandOnlyBeforeItsDeadline` |
| `FlowControlTest.refusesNoCallDuringAStallOrTheCatchUpAfterIt` | Answers took 10 ms instead of 50 | Restored. It failed; see below |
| `HoldTest.sendsAReleaseAheadOfQueuedBulkWrites` | Required only for another partition | Cannot be restored: a release that overtook its holder's writes would break the promised write order. The bound for another partition is the original one, and a second test requires the order |
| `ConsumerCommandTest.statusWarnsBeforeHistoryIsLost` | A retention of 20 s instead of 5, and no first check on a slow machine | Kept, because real time cannot give both. `FeedRulesTest.warnsAtHalfOfARetentionOfFiveSeconds` requires the first warning between 2.45 and 2.7 s, in simulated time |
| ShedLock's `shouldTimeout` | 1 s instead of 50 ms | `endsLockOfFiftyMillisecondsWithinTwiceItsPeriod` has the kit's period and bound on a real cluster, plus three times the call's measured latency. `ShedLockTest` has the exact bound |
| `AdminCommandsTest`: `partition recover` | `--timeout 30s` | Kept, because the default would assert the machine's speed. `waitsForEarlierDirectoriesOfRunningNodesUntilTheyAreDeclaredLost` recovers with the default, so a fixed wait of 10 s would show. Recovery of 70 partitions within it is not checked |
| `AdminCommandsTest`: the first status | Polled until healthy | Kept. The test's start returns once partitions serve, which two replicas do, so the single check was a race |
| `CallerAttributionTest` | No wait for health after the failover | Restored |
| `assumeTrue` for root and two CPUs | CI could skip these tests unnoticed | `.ci/run` refuses to run without them |

## Refusals during the catch-up after a stall

The manual says that a failover or pause does not count as waiting. The stall itself did not, but the time to send the calls that it had queued did. So after a stall of 1.5 s, a client at a quarter of the node's rate got `OVERLOADED`.

The backlog's limit of 1 s now grows by the longest stall of at least 1 s, up to 2 s, until the backlog is empty or a call is refused. A lasting overload and shorter stalls have the same limits as before.

**Cost.** After such a stall, an overloaded client queues calls for up to 2 s longer before its first refusal. The effect on a saturated cluster was not measured.

**Tests.** The restored one, `refusesNoCallDuringTheCatchUpAfterAFailover` and `refusesNewCallsUnderAnOverloadThatFollowsAStall`.
