# A lease ended late although one replica kept the time

**Found by** the simulator, and reproduced on real processes by a model tester. Three replicas stored a lock of 15 s. One was cut off and evicted, and the other two were frozen with their clocks for 20 s. The lock lasted 35 s.

**Cause.** A learner's time is replaced, because deadlines were set without it. That also discards what it proves about older leases.

**Fix.** An acknowledgement echoes the partition time of an append, and has the follower's node clock. From two of them the primary derives the time that its clock would show had it kept running since the first.
`MissedTimeSweeper` expires, by that time, each lease that was last renewed, and last told its time left, before that append. The partition clock, the followers and the wire are unchanged. The script's lock was then free 20.5 s after its grant, when the freeze ended.

**Model.** I first wrote an explicit-state model: one lease with two records, one witness, nine ticks, any freezes of either machine, delayed appends and lost answers. It has no drift and no failover.
The rule kept exclusion in all 218 million states. Each of these ended a lease before its holder's deadline:

| Variant | Counterexample |
| --- | --- |
| Raise the partition clock | A lease granted between the freeze and the proof |
| Ignore renewals | The same |
| Ignore replies that state the time left | One after the freeze, which the holder counts from its new request |
| Date the first answer by its arrival | A delayed answer, without any freeze |
| Assume a freeze without a witness | None occurred |

I also considered raising the clock if no deadline was set since the eviction. Every request id has one too, so a write after the freeze would lose its id at once, and its retry could apply twice.

**Cost.** 8 bytes per lease, and one pass over a partition's leases per proof.

**What remains.** The expiry is late, never early:

| Case | Why |
| --- | --- |
| The evicted replica is still cut off, or has restarted | The members cannot tell the freeze from none. No safe fix exists for the first |
| Another primary takes over, or the members lost power | The times of the replies are in the old primary's memory. Keeping them needs a record for replies that now have none. `reserves/lock_ends_late_after_freeze_and_failover` shows it |

Losing those times at a failover ends no lease early. A new primary uses only its own samples for leases, and they are younger than every reply of its predecessors. A primary that is suspended keeps the times.
Keys' TTLs have [a fix of their own](ttl_ends_late_although_replica_kept_time.md).

The simulator's allowances for freezes are unchanged. They bound the partition clock, which this fix does not move.

**Tests.** `MissedTimeTest`, with two broken variants for leases.
