# `feed --until-caught-up` never timed out with `--on-assign`

`until_caught_up_hangs_with_on_assign` was found by a model tester of the feed.
With two of three nodes killed, the command kept joining its consumer again.

**Cause.** The loop for application cursors had no check for progress.

**Fix.** Both loops of a consumer poll through one method with a `CatchUpMonitor`, which [another entry](until_caught_up_hangs_beside_writes.md) describes.

**Limit.** For a consumer, any unavailable partition counts, also one that has reached its target while another instance is still reading.

**Tests.** `CatchUpMonitorTest` covers the rule, and
`ConsumerCommandTest.endsCatchUpWithAssignmentCommandWhenPartitionIsUnavailable` this mode.
