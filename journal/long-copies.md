# Learners that were rotated and never joined

## Problem

In seed 20400676 of `--sites`, the manager changed a partition's learners every 5 s, and none joined within 180 s. In 15513724 it added five, which took 350 s. Both have values of 1 MiB and a `rebuild_bytes_per_second` of at most 1 MiB.

The rotation looked like the cause, but it only reordered the assigned nodes and restarted no copy. There were two faults.

| Fault | Effect at the default settings |
| --- | --- |
| A node counted as stalled after five times `rebuild_delay` without a *join* | Any copy of over five minutes got further learners, which shared its source's rate |
| A replay's allowance for new writes went into the node's one token bucket, once for all learners. Scans, feed readers and uploads spent it, and a replay starts only when the bucket has no debt | A partition that is written faster than its learner's share never regains its third replica |

## Options

| Option | Verdict |
| --- | --- |
| Add the replica's size divided by the rate to the timeout | The rate is shared, so the copy's time is unknown |
| Allow at most two learners | Two stuck disks would block the repair |
| Count any received byte as progress | A snapshot that repeats, or a disk that is slower than the writes, would never be replaced |
| **The learner reports a new best value of its snapshot, lag or history** | Chosen. Each is bounded, so a copy that cannot finish stops making progress |
| Credit the bucket once per learner | Other readers still spend it |
| Do not throttle a replay for a missing replica | A restarted node would read all its partitions' backlogs at full speed, beside the load |
| **Each replay keeps its own deficit, and reads without waiting once that is 1 MiB** | Chosen. It reads 1.5 times the written bytes at least, so the backlog shrinks. Those reads are still charged, so nothing changes while the bucket suffices |

`LongCatchUpTest` has the cases, and a broken variant for each of the three kinds of progress and for the deficit. A node of an earlier build reports no progress, and is judged by its joins as before.
