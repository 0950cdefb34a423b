# Lock groups

## Problem

A lease belongs to one partition. A worker with a machine, a tool and five jobs had seven deadlines, seven loss callbacks and seven renewals, and in Python fourteen threads. Users of ZooKeeper and etcd expect one session.

## Options

| Option | Verdict |
| --- | --- |
| A lease on the server with dependents in other partitions | Rejected. While its home partition is unavailable, the locks elsewhere stay held, against P3's bound |
| In the client, one lease for each partition in use | Not built. The first lock of a partition takes two round trips, an unused lease needs a rule for its end, an unknown outcome needs `LockNames`, and neither claims nor sets can use an existing lease. Python and Go would need the partition of a name |
| **In the client, with each lock's own lease** | Chosen. Acquisitions and releases are those of any lock, so the server has no new state and no new rule |

The second option would write one renewal for each partition, where this one writes one for each lock. [Batches](million-leases.md) make that an effect of about 22 bytes and no further call or record.

## Rules that took thought

- A member reports its loss to the group under its own monitor, and the group starts its callbacks there. All members share the group's `LossCallbacks`, so R20's wait covers every release.
- A member that a transaction is releasing does not count as lost, although its own `isHeld` is false. It does if that transaction is unanswered at the deadline.
- `isHeld` ends the group when it sees a passed deadline. Otherwise the group could resume when that member leaves.
- The HTTP route of sets could not serve: a member that is released during a renewal would fail it for all. `lease-renewals` names the leases that have ended, and a client ignores those that it has released.
- A new member's first renewal is advanced to the group's next round.

## Checks

`LockGroupTest` runs in the simulator, with two broken variants, and the conformance suite runs four tests in each language on real processes. The random workloads first had no groups, because each member is an ordinary hold. That left the group's own deadline and callback untested under faults, so they now have `LockGroupActor` and `LockGroupsEndTogether`.
It found no violation in its first 40 seeds, which had 2,162 members and 188 lost groups.

A command cannot keep a group between invocations, so the command line has HTTP's form: `lease renew` with several ids. A `lock run` that later commands join was rejected, because it needs a channel between them and a second way to end a command.

On real processes, a Java group of 500 locks in 16 partitions kept them all through `kill -9` of one node and a pause of 3 s of another. Revoking one lease ran its callback once. It also worked against nodes of 0.2.0, with single renewals.

No workload of `tenure bench` had a group, a set, a shared lock or a transaction across partitions, so `tenure check` reported capacity and strict serializability as not tested on every real cluster. Its `dispatchers` now use them all.
Eight of them ran for 150 s on three nodes through 12 kills, pauses, partitions and power losses. Both checks held, on 5,381 calls and 8,076 holds.
