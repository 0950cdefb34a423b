# Placing and moving replicas by bytes

## Problem

The planner counted replicas, and knew of a disk only whether it was below its reserve. No transfer knew its size. Model testers showed the results on real processes:

| Case | Before | After, one run each |
| --- | --- | --- |
| Four nodes use 400 of 600 MiB, and one is drained | Accepted; within 15 s over half of the puts were refused | Refused with the figures; 0 of 7,358 puts failed |
| A node is added to three full ones of 400 MiB | The old nodes freed nothing | 24 replicas each after 9 s, and healthy after 13 s |
| A seventh node joins one of three zones | 54, 54 and 20 replicas | 43, 43 and 42 |
| A blocked partition needs a replica on which only the missed log fits | Blocked for over 10 s | Under 0.1 s |
| Eight blocked partitions need a node with 45 MiB free | At times below 1 MiB | At least 20.6 MiB |
| One disk fills while another replica copies its history at 1 MiB/s | 6,499 of 6,905 puts refused | 0 of 19,304 failed |

The earlier fixes had each added a threshold: a replacement gate, two timeouts, a shortage period, one "large download", and a flag for long replays.

## The manager

**Counts stay the goal, and bytes are a constraint.** A replica count stands for CPU load, which is the usual limit. Filling disks in proportion was rejected: it gives a node with a tenfold disk ten times the writes while every disk is almost empty.

**Capacity must not change when a replica moves,** or the planner chases its own effects. Free space does: a deleted replica stays as garbage for a while, and history grows into whatever is free.
So a node reports its states, garbage and history together, and the free space apart. Their sum changes only when another program takes space.

**No oscillation.** A move for counts leaves its receiver below 75%, or below what its donor had. A move for space starts above 85%, and leaves its receiver 5 points below what its donor had. So each move either lowers the highest utilization of its pair, or stays where no move for space starts.
A single limit of 75% for counts was rejected by arithmetic: the node added to three full ones ends at 77%, and would have stopped short of its share.

**A fall in capacity waits for `rebuild_delay`, and growth does not.** One timer for both would either move replicas for a brief temporary file, or let a bulk load fill a small disk.

**Shared volumes** are recognized by boot id and device. Equal host labels and disk sizes would have merged the identical disks of one machine.

**Zones.** The balancer compared donors with the cluster's mean. It now uses the mean of the nodes that can give the receiver a replica, which also fixes three hosts with different node counts.

**Nothing is replicated.** Sizes are the leader's soft state and arrive with a session's first heartbeat, so the log has no new entry, and a node of 0.2.0 simply has no limit.

| Wrong at first | Change |
| --- | --- |
| A full donor gave its largest replica to an 84% node, because the empty node had that partition already. It moved again later | Light receivers are tried for all replicas first |
| One lost link made a search find nothing, and a new node then waited 60 s at 365 of 3,072 replicas | The retry starts at 1 s and doubles |

## The receiver

`SpaceLedger` replaces `SnapshotSpace`. The size is an extension of the first chunk, so it needs no new frame, and a source of 0.2.0 reserves chunk by chunk.
Written bytes count until the second measurement after them, instead of for 2 s, which a slow node could outlast. A replay's bytes reach the state and the archive much later, so they lower a projected free space that a measurement cannot raise by standing still.

The size of a replay is estimated from its first append. That can be far off after a skip of indexes, so a retry after 10 s ignores it.

**Not deleted.** `ReserveGuard` still suspends a learner at half the reserve: a put needs only two replicas with space, so something must stop the third, and no transfer is involved.
The heap's overdraft stays too. The stated heap size is an estimate from counts, so the running check remains behind it. A preallocated file for deletes was not built, since the journal's pre-written segments are one.

**Small disks.** The collector frees a value log file only by copying its live rows, which for 30 MiB files needs 45 MiB. Files are now an eighth of the reserve on disks below 4.7 GiB. Files that exist keep their size.

## Moves of small replicas

A move took two periodic reviews of 500 ms, one to start its scrub and one to join, and four ran at a time: 4.7 a second. Both steps now follow their events, and a replica below 32 MiB with its history takes that fraction of a slot.

On real processes of a busy machine, beside 100 puts a second, none of which failed:

| Case | 974cac74 | Now |
| --- | --- | --- |
| A fourth node joins three with 4,096 partitions and 20,000 keys; one run | 501 replicas and no primary after 100 s | All 3,003 replicas after 13 s, the first primary after 9 s |
| A drain of three replicas and their primary, from the command's effect to the last unassignment; six runs | 481 to 599 ms, median 573 | 123 to 700 ms, median 293 |
| A move to a node that its primary had no link to; six runs | 1.02 to 1.08 s | 1.03 to 1.11 s |

The last is `join_probation`, which a pair of nodes pays once. The drain's time includes up to 50 ms for each of its planning rounds.

## Uneven disks and mixed releases

Three disks of 1,500 MiB and two of 400 MiB took 860 MiB of values in 90 s, on real processes, once. No put failed, and the small disks kept at least 28 MiB free, above their reserve of 20.
They went from 38 replicas to 24 or 23, and nothing moved after the load. That took 38 moves where 30 would do: the largest replica decides its receiver, and the counts are evened out afterwards.
While the small nodes trimmed and copied history, `tenure status` called up to 46 of 64 partitions degraded. No node logged an eviction.

With two nodes of this build and three of 0.2.0, under a manager of either, an added node and three drains copied snapshots in both directions without a failed put.
`verification/check-rolling-upgrade` passed on 14 free cores. An earlier run on saturated cores, with a median get of 467 ms, had failed with six lost leases.

## Planning cost

One planning round with 300 nodes and 16,384 partitions of random sizes, in thread CPU time on a machine at three times its cores' load. A round runs twice a second while the map does not change.

| State | Median | p99 |
| --- | --- | --- |
| No node reports its space | 13 to 14 ms | 21 to 36 ms |
| Steady | 11 to 15 ms | 18 to 58 ms |
| 30 small disks shed 1,270 replicas | 11 to 16 ms | 69 to 73 ms; the longest took 224 ms |
| Every disk is above 85% | 9 to 16 ms | 22 to 80 ms |

These are two runs. The check of a drain took 26 and 67 ms, uncompiled.

## Tests

`SpacePlacementTest` has the planner's cases, with noisy reports and a change of leader. In the simulator the state now occupies its disk, the fault `added_small_node` makes disks uneven, and `MovesFitDisks` checks every move. `UnevenDisksTest` has the scenarios and their broken variants.
`DiskReserveTest` had asserted that a blocked partition was still blocked after 5 s, which was the bug. It now requires the join within 3 s.
