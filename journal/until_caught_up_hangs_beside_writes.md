# `feed --until-caught-up` never timed out beside writes

`until_caught_up_hangs_beside_writes` was found by a model tester of the feed.
With one partition unavailable and one write per second to another, the command ran without end.

**Cause.** Every batch counted as progress, also one beyond its partition's target.

**Fix.** `CatchUpMonitor` counts only snapshot rows and changes up to the target. After `--timeout` without one, the command exits with 3 if a partition that it needs is unavailable.
The time for delivering other changes counts too, or a slow `--exec` would hide the stall.

Exiting without the check for an unavailable partition was rejected: a filter or a backlog can delay the next needed change in a healthy cluster.

**Cost.** The start confirms each partition's end a second time.

**Test.** `CatchUpMonitorTest`.
