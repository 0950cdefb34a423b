# Checking a remote fence in one round trip

## Problem

The remote fenced put is the slowest call of `factory`, so it sets the rate per core. Its check took two round trips: to the lock's primary, and from there to the secondaries, which confirm its role.
At 25,000 operations/s per core that was 2.1 ms of the call's 4.4 ms on the primary. Each node also kept a connection to every lock's primary for good, which is a million connections at 1,000 nodes.

## The rule

The key's primary asks all in-sync members at once. It is R8 with the pings sent by another node: the first successor of a primary is one of its required members, and knows its own primary epoch before it serves.
So if none of them has seen a later one, no successor served before the write was queued. A secondary states only that, so it may apply its records as late as it likes.

A prototype halved the check (2,100 to 933 µs), but a broken variant that asked only the primary passed 300 random seeds. Random faults rarely leave both a deposed primary and the asking node with an old map.
So the rule got a model (`grant_query.rs`) and a directed scenario for each clause (`GrantQueryTest`). Both catch these:

| Dropped clause | Trace |
| --- | --- |
| Secondaries answer | A is deposed, and neither it nor the asking node knows |
| All answer, not a majority | B is promoted, and replaces A and C by a learner before its epoch starts. A and C are a majority of the old members |
| The primary compares the asked members with its own | C has joined since the asker's map, and is promoted |
| It includes its pending proposal | The same, but the primary has not learned of the join either |
| The primary serves | A promoted secondary has the release in its log, but has not applied it |
| The queries follow the queuing | The grant ends between an early answer and the write |

**A wrong guess:** that the primary must also be in exactly the asked primary epoch. Without that clause the model held in 21 million states, because a node cannot be promoted again without learning that it was deposed.
It stays, since forced recovery is not modelled. The prototype required equal epochs and no pending proposal. Comparing the members instead keeps the round usable through evictions and while the managers are down.

A round never refuses a token. A refusal describes the holder and may have to wait for a commit (R9), and it is rare, so it takes the confirmed read, one round trip later than before.

## Overlapping the check with the write's replication: rejected

The record would be replicated during the check, and commit only after it. But a new primary commits its whole log (R4), so a failover commits an unchecked write: `R18/replicated-during-check` loses an update in 12 steps.
The successor cannot check again, because the write may have been acknowledged and the grant may have ended since. It would need a second record with the answer, whose replication is the round trip that was to be saved.

## Connections

With locks spread evenly, every node asks every other. At 150 nodes a node starts 27 checks a second, so it asks each other node every 2 s.

| Option | Connections per node | The next check |
| --- | --- | --- |
| Keep all | All nodes | 1 round trip |
| Close idle ones, or the least recently used | Bounded | Waits for TCP, TLS and the hello. Beyond the bound nearly every check does |
| Route through replication peers | About 16 | Placement does not keep any two nodes within two hops |
| Route through a grid | About twice the square root | 2 round trips and 12 packets, so nothing is gained |
| **A grid, and direct connections while they are used** | The grid's when idle, and at most 256 | 1 round trip when busy, and 2 without a handshake after a pause |

A round is three queries and three answers, as many packets as the request, two pings and their answers before. Frames for one node share an iteration's write, and those for a peer share replication's, so on three nodes a check adds no packet.
A node that is itself the lock's primary keeps the confirmed read, which shares the pings of its gets.

## Measurements

`bench/capacity --gigabytes 1 --warmup 35 --duration 25 --rates 25000` ran 76f7a7c4 and this change side by side on the halves of a 32-core machine with one disk, and swapped the halves after each run.
The loops were 92 to 95% busy, and no run met the limits. In the first run the host took a quarter of the CPU time, and both versions failed calls. Cells are p50 / p99 in ms.

| Run | Version | Fenced put in the lock's partition | Remote fenced put | Difference of the medians | CPU per operation, µs |
| --- | --- | --- | --- | --- | --- |
| 1 | Before | 33 / failed | 49 / failed | 16 | 32.6 |
| | After | 65 / failed | 86 / failed | 21 | 33.5 |
| 2 | Before | 5.1 / 76 | 8.5 / 106 | 3.5 | 30.1 |
| | After | 4.0 / 50 | 5.5 / 66 | 1.5 | 30.3 |
| 3 | Before | 5.0 / 43 | 8.4 / 61 | 3.4 | 29.9 |
| | After | 5.5 / 35 | 7.6 / 45 | 2.1 | 30.4 |

In the two calm runs a remote fenced put took 1.38 times as long as a local one, instead of 1.68. What remains is one round trip between two busy loops.

In the simulator, 100 nodes with 400 partitions and 11 peers each got 27 fenced puts per node and second, with random locks and keys. No check fell back to the confirmed read.

| Period | Frames per check | Outbound query connections per node, at its end |
| --- | --- | --- |
| The first second | 9.9 | 28 |
| The next 4 s | 7.8 | 78 |
| From 10 to 13 s | 5.9 | 88 |
| 32 s without load | | 18 |
| The next 0.5 s | 10.0 | 21 |

So a busy cluster of up to about 256 nodes is still fully connected, which is what makes its checks fast. The limit of 256 has not been reached in any run.
