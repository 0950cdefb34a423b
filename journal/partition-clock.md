# The partition clock and the servers' clock

## Problem

In 0.1.0 a secondary kept its best sample of the primary's time for 30 s, and discounted it by twice the drift. Take a 60 s lock, idle for 32 s, pause both
secondaries, send one put, kill the primary and resume 15 s later: the late append displaced the good sample, and the lock lasted 75 s.

Reading the code around it found a sibling. After a reboot the saved sample was used as it was, and an idle partition saved none. A lock that had
run for 50 of its 60 s before a power loss got almost its whole period again.

The simulator missed both, because its leases were short and its partitions never idle for 30 s. Its check also waited for the expiry record.

## Decision

Every member keeps the highest time that it has heard from the primary or from a member that commits wait for (R11). A reply states the time left.

| Option | Result |
| --- | --- |
| A longer sample window | Moves the fault to longer idle times |
| Never drop a sample, and keep the discount | The discount grows with the sample's age, so an idle partition's time falls behind without bound |
| A primary that is behind rewrites unanswered deadlines | The model ends a lease early: a delayed acknowledgement hides the lag, or the primary fails before it rewrites |
| **Highest time, and the time left in the reply** | No violation in the model, with or without freezes. The window, the discount and the samples per epoch are deleted |

## What the model leaves out

- **Idle partitions.** Members drift apart by up to 0.2% of the idle time, and the first acknowledgement takes that out of the new lease or TTL: 200 ms after 100 s.
  That is safe, but a short lease could be over at its grant. A heartbeat per partition would cost idle partitions packets. Instead, an acknowledgement carries the
  follower's node clock beside its partition time, and so does each pong. Once a second the primary derives every member's time from the pong. The lease then loses at most about 2 ms.
- **Runaway.** My first plan extrapolated the last pong with the primary's own clock. A follower that was raised in between makes that count the drift twice, every time. Only a
  pong that arrived after the acknowledgement is used, at the moment when it arrives. Offsets are kept in ns and readings rounded down, so rounding adds nothing either.
- **Joining takes time.** If every append replaced a learner's time, one that is still in flight at the join could lower it by a whole pause. If only the first did, the
  learner could drift ahead during a long copy. So the primary orders a replacement once per failure timeout, or when it sees the learner ahead, and proposes it only after the answer to the last order.
- **Restarts.** A replica that kept power knows how long the others were off. I first counted only members that the configuration lists. An existing test failed: its replica had been evicted just before the
  outage. Until the epoch-start record commits, a learner now counts too once it has every record, and its time is replaced before it takes a record with effects. A replica that lacks a committed record is always replaced, which covers old disks and forced recoveries.
- **Timers** run on the node's clock, so they are rescheduled after the time has jumped by 10 ms.
- **Machine uptime** is not provable time, because a volume can move to a machine that has run for long. Only the time since the node's start counts after a reboot.

An evicted replica that kept power but lacks one record is replaced, even if that record never committed, because nobody can tell. Leases are then late by the outage: 0.6 s in one random seed of 3,000.

## A learner that is ahead

Counting a learner's time was unsafe. If the primary and its members freeze together, the learner is ahead, and a lease then commits without its time. I took this for a window of one second that also needed a full restart.
An audit showed that any failover suffices, at any time while the partition stays idle: after a freeze of 2 s, a lease of 10 s ended after 8.0 s, and its holder counted 8.8 s. It failed in three ways, each now a scenario.

| The replica gets the lease | Fix |
| --- | --- |
| As a learner, and commits it | A learner replaces its time whenever an append advances its commit index |
| As a member, and is evicted before its acknowledgement arrives | For a new primary, it limits its time to that record's, plus the time for which it has held the record |
| In a snapshot | It drops its time before the install, unless the primary listed it when that index was committed. Its own map cannot tell: an evicted replica with a stale map ended a lease of 10 s early |

Replacing the time with every record was rejected: while R3 blocks, such an append could be in flight at the join, and lower the time of the only other member. A blocked partition advances no commit index.
For the second row I first replaced the time too. `PartialPowerLossTest` then failed: a deposed primary, whose commit index was not yet synced, lost the uptime that only it had counted.

The random campaign missed this because it needs two simultaneous freezes, a lease and a failover within one replacement interval or one lost acknowledgement.

## A promoted replica that is behind

Campaigns of 82,000 seeds had five failures about lease time. None had two holders.

| Finding | Cause | Change |
| --- | --- | --- |
| Late by 0.6 s after R7 | The member that kept power answered through a network partition, 622 ms late. Its time looked equal to the primary's, so it joined. The join compared the two times, which bounds a delay only for a replica that is behind | An acknowledgement echoes the append's time, and a join needs a round trip of at most 250 ms |
| Late by the outage (excused until then) | The promoted replica evicted the member that kept power before its epoch started, and then replaced that member's time | No reply precedes the epoch's start, so every node that the promotion lists counts until then. The excuse is gone for those nodes |
| Shorter than its period, in two seeds; 43 ms in the one traced | A member was ahead after R7, and its acknowledgements took 51 ms. The primary gained the rest when the delay ended. The lease still outlasted the holder's deadline by 170 ms | The history checker was wrong; see below |
| Late by a freeze | A frozen primary committed its epoch-start record after it was deposed. The invariant read its time, but asked whether its successor had been frozen | The invariant asks about the committing node |
| Late by a freeze of 1.3 s | The frozen replica was promoted with uncommitted records. Its only partner had been evicted an epoch earlier | Kept, stated in the guarantees, and pinned by a scenario |

A primary that hears a member with a delay d cannot know that member's lead within d. It can shorten new leases by d, lengthen them by d, or lower the member and so lengthen old ones.
The last two break P3's bound under a long delay, and R11 chose the first. The checker demanded the whole period nevertheless. The simulator now records the measured lag for each deadline, limited to the latency of the
previous commit, and the checker subtracts it from that one period. The holder's deadline gets no allowance. Allowing the injected delays instead would have excused every lease near a fault.

The last row could be fixed if the managers kept the nodes that any epoch without a commit has listed. From its own log a new primary cannot tell that case from one in which a lease was
granted without the evicted replica, and guessing wrongly would give two holders.

A later campaign had a lease that was 2.3 s late. A wiped replica was killed between making a snapshot durable and syncing its journal, so it restarted without a clock sample. The same order also kept an old sample that
was too high: in a scenario, a lease of 10 s ended after 8.0 s. An install now syncs the journal first. A checkpoint could overtake the sample in the same way, so a replica that lowers its saved time applies no later commit until that is synced.
My first version of that rule lived in the secondary and ignored reductions under 5 ms. A snapshot whose position the log already held bypassed it, and small reductions could add up. It now lives in `ReplicaLog`, the only caller that can
lower the clock, and has no threshold: a learner syncs its records anyway.

A join had the same gap, and my first fix covered only replacements that the primary ordered. A commit lowers a learner's time too, and in a scenario the primary proposed a learner whose drop
of 2 s was not durable. Refusing every acknowledgement during a drop could starve a learner with a fast clock. Now the limit that holds back applying also holds back the acknowledged index. A busy primary
already pauses its commits for a learner that is nearly caught up, which ends the drops. The special case for ordered replacements is deleted. No scenario has shown the early expiry itself: the managers evict a restarted
member at once, and the simulated power loss kept the unsynced sample.

## An evicted replica whose appends arrive late

A campaign of 100,100 seeds had four late expiries. My guess that overlapping freezes caused them was wrong.

| Seeds | Cause | Change |
| --- | --- | --- |
| 9405468, 9426003, 9496887 | C was the only replica that had not been frozen. It was cut off or paused, and evicted, and records committed that it lacked. Then a frozen replica was promoted, or one that had joined with a frozen primary's time. Leases were late by 2.1, 1.3 and 0.65 s | The invariant was wrong: it still counted on C's time. It now drops an evicted replica that lacks a record at its commit |
| 9429595 | The time was right. A lease came due during a failover, and the new primary logged four parked writes before its expiry timer ran, in the same commit. The history checker takes log order as proof that the lock was still held | A write first runs an overdue sweep, at the cost of one clock reading |

C cannot keep its time there. An append that is 2 s behind its clock, and commits a lease, either was delayed by 2 s or comes from members that were frozen for 2 s. In the second case C's time would end that lease 2 s early,
as `ignoresTimeOfLearnerThatWasAheadWhenItCommittedLease` shows with its broken variant.

The traces showed two other cases in which C gave up time needlessly. Each now has a scenario and a variant.

- The first append after an eviction ordered a replacement, and so went to the very replica that was likely to get it late. The order now waits for the learner's first answer.
- C limited its time by an uncommitted lease that the new primary lacked. Such a record never committed, so the limit now follows the comparison of the logs.

Seed 9602947 then had a lease 0.6 s late, counted from its record's creation. After a power loss, a new primary adopted 0.9 s from a third replica. Its appends to the only member were delayed for 2.7 s, during which it
created the lease and was frozen. No member had the time in which that deadline was set, and the lease ended 0.2 s after its commit. The invariant now counts such a period from the commit, by at most the time adopted.

Such seeds are about one in 25,000, so I also ran a copy of the simulator with dense freezes, pauses and partitions and few other faults. It found that the invariant took any commit as proof that a frozen member had regained its
time, even one whose append was 1.5 s old. Only a commit within 250 ms, as for a join, counts now.

For 9429595 I rejected excusing stalled lease calls in the checker, because the product could put the records in the right order. Counting a learner's time while nothing has committed since its replacement would
be safe for leases, but would shorten a TTL that awaits its commit.

## A key's TTL after a freeze

A lease's reply states its time left, but a put's does not. After a freeze of 400 ms, a key with a TTL of 3 s was gone before 2.95 s, and a longer freeze could expire it at its commit.

| Option | Verdict |
| --- | --- |
| State the time left | The key still ends early, and every caller would need a loop |
| Correct the deadline in a second record | It changes the version, and the primary can fail between the two |
| Add the caller's estimate of the freeze | It misses a freeze before the caller's sample |
| Evaluate the write as a read is answered: under a read lease, or after a round trip | Chosen. The fence queue keeps the order. A pong that shows a jump of the peer's clock raises the time at once, not within a second |

Such a write costs one more round trip, without a sync, wherever a get would be confirmed: between idle nodes, through a node's HTTP API, or with `read_lease=0`. Its time was not measured. The history checker used to excuse a
TTL by every freeze, and now by at most the longest read lease.

## The check had to change

`LeasesExpireOnTime` required a whole period from the record's creation, and 38 of 200 seeds failed, by at most 2 ms. It now requires the time that the primary had left at the commit, also of a primary that
was frozen, which used to be exempt. Counting that time from the commit still failed 24 seeds: a member is ahead of the primary by its acknowledgement's delay. The client counts from its first send, so the check counts from the record's creation.

## The servers' clock

`CLOCK_BOOTTIME` is slewed by NTP daemons, by 8.3% under chrony's default. Servers read `CLOCK_MONOTONIC_RAW` and add `CLOCK_BOOTTIME − CLOCK_MONOTONIC`, the time suspended. Three calls per reading would triple
its cost, so the difference is measured at most every 100 µs of raw time. A suspend takes longer than that to begin, so the first reading after one includes it. This was tested with injected clocks, not with a real suspend or slew.

Stored samples are tied to a hash of the boot id and the time namespace. Those of 0.1.0 therefore look like another boot's, and are never compared with the new clock.

## Local reads

A freeze stops the primary's clock, so its read lease looks valid after it was deposed. The primary now compares the lease with the caller's sample and upper estimate (R21). The model needs both: the estimate misses
a freeze before the sample, and the sample misses one after it. Confirming only the first read after each sample fails for pipelined reads. A call without a range costs one round trip.

## A learner that is paused or restarts as it joins

An audit examined two failing seeds, and showed the first on real processes with only SIGSTOP and SIGKILL: a lock of 30 s ended 20 s late.

| Seed | Cause | Change |
| --- | --- | --- |
| 15526874 | A learner acknowledged, was paused, and joined on that answer. On resuming it handled a queued commit index, which replaces a learner's time and needs no answer | A join needs an answer that follows the last append with a new commit index |
| 15537415 | A snapshot lowered a learner's time, which was synced. The raise that followed was not, when the node joined and was killed | A raise of over 100 ms requests a sync, and a learner does not acknowledge before it |

The first rule alone starves a learner under steady writes: each of its acknowledgements advances the commit index, which the next append carries. So while commits wait for a learner, it gets no new commit index.
The variant "An awaited learner keeps getting commit indexes" shows the starvation at a round trip of 150 ms, if the secondary answers 15 ms late.

For the second rule the audit proposed a new field with the synced time. Withholding the acknowledgement needs none, and so also protects a learner whose primary runs 0.2.0.
My first version tracked syncs only on learners, so every evicted member needed one more sync, and one with a stuck disk never answered.

Replies now state 10 ms less, the [lead that a stored time may have](old_disk_clock_ends_lock_early.md#the-tolerated-lead).
