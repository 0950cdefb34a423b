# Expiry by record ages

## Problem

On the [shared clock](partition-clock.md), a lease is safe only if every path lowers a replica's time, durably, before it meets a deadline that was set without it. The journal has at least six paths that did not.
A second mechanism then repaired what the lowering had discarded, and still left three known issues: a lease ended late after a freeze and a failover, a TTL after a fourth freeze, and a TTL ended early by its primary's lag.

## Decision

An *age* is a lower bound on the time since a record's creation. It stays one whoever states it and however late it arrives, so losing one can only delay an expiry.
[The model](../verification/models/README.md) checked eight rules, and has a counterexample for each clause:

| Rule | Where |
| --- | --- |
| 1. A timestamp is the previous one plus that record's age | `PartitionClock` shows the time of the last record |
| 2. A sample covers its record and the earlier ones. Leases and incremented keys store the index of the record that set the deadline | `RecordAges`, `LeaseIndex.setAgeSamples`, `AgeSweeper` |
| 3. In any role, a receiver keeps the higher age as far as the logs match | `AgeExchange` |
| 4. A truncation or snapshot moves a sample back | `RecordAges.truncateSamples`, `prepareInstall` |
| 5. Samples are stored with their records, and synced before a join | `PartitionClock` |
| 6. Only a record sets a holder's deadline | `HoldAnnouncer` |
| 7. A join needs a round trip of at most 250 ms | `AgeExchange` |
| 8. A record starts the ages, and earlier times do not count | `Primary.startAgesIfDue` |

## From the model to the code

| Question | Choice | Rejected |
| --- | --- | --- |
| The common path | The last record's sample is the old clock, whose time every append and acknowledgement already carries. Further samples are leads over it, and usually there are none, so no message or record grows | A list in every message |
| Matching logs | Ages are taken only up to the index that the stream has matched | A primary epoch in each sample, which a replica cannot compare below its tail |
| Storing the last sample | It covers the whole stored log, so every fall must be saved. It is saved 5 ms low, which absorbs the jitter of appends | A journal entry for about every second append |
| Merging | A fall of under 50 ms from the *peak* since the last sample keeps none. The peak falls by the drift | Comparing neighbours: a delay that grows by 15 ms per append loses all of it. Without the drift, a fast follower of a busy partition keeps a new sample every 25 s |
| Ending a sample | It carries a bound on its deadlines, and goes when the clock passes that | A bound of each replica's own: under steady TTL writes they would return the sample to each other for ever |
| Leases | A change of the samples lowers the deadlines in memory, so every reader of a deadline and the heap stay as they are. That visits all leases, so a primary ignores gains below 50 ms | A queue per sample, as `MissedTimeSweeper` has, which calls and listings do not see |
| An increment's index | In the lease field, which a key with a TTL does not use. No row or cache entry grows | Subtracting the known lead from the deadline: a counter that is incremented between a freeze and its proof ends late. A lease's timestamp instead of its index: records of one microsecond tie |

The model assumes that the shared clock is safe until the migration. The code needed three more rules for that, each with a scenario in `AgesMigrationTest`:

- No earlier record commits once the start is appended. The primary no longer adopts its members' shared time, so one without the start could be promoted with a time ahead of a reply.
- A learner joins only with the start, because nothing has replaced its shared time.
- A follower whose start is truncated returns to the shared clock, and until then takes no time from a primary that lacks the start.

What a primary lacks when it appends the start is lost, so it first has its members confirm its time.

## The checks

`AgesAreLowerBounds` compares every timestamp, and every age that a replica holds, with true time. `DeadlinesFollowAges` allows no lease or TTL to end early at all, where the shared clock needed allowances for a lagging and for a frozen primary.
For lateness it follows each deadline on each replica. It drops the allowances for evicted replicas, inherited records and a new primary's gain, and excuses a power loss only until the next commit.
One bound is new in kind: a replica knows a record's age only from when it got it, so after a failover a period may count from as late as its record's commit.

## Rule 6: only a record sets a holder's deadline

A primary that was frozen states too much time left, and cannot know it. While a holder might count from any reply, a later proof of the freeze had to spare every lease that had been read.
Now a holder counts only from the first send of a request that wrote a grant or renewal, so a proof that the period has passed since that record is always enough.
The Java client already did so. An HTTP wait that could not renew now states 0, and a claim with an idempotency key credits its wait only up to the start of its last empty poll.

On the shared clock a reply cannot state the whole period. I tried to add the commit's latency back to the time left, which the holder otherwise pays twice. A member that is 5 s ahead, and whose acknowledgement
takes 5 s, causes no visible jump: the reply would state the whole period, and that member would end the lease 5 s early once promoted. On ages a reply states the whole period.

My first version stated the whole period to every request. An HTTP caller that counted from a repetition, against the documentation, would then have been wrong without any freeze, so a repeated idempotency key gets the time left.

## Results

| Check | Result |
| --- | --- |
| 1,500 new seeds, nine in ten on ages | All pass. 535 had a commit with a sample, and 175 moved live deadlines to ages |
| 1,500 seeds of a copy with dense freezes, pauses and delays, half of which upgrade | No failure about time. 1,178 had samples, and 746 moved deadlines |
| The script in which a lock ends 15 s late after a freeze and a failover | It is granted at the first attempt, a second after its period |
| The script in which a TTL ends 15 s late after four freezes | 0.1 s late |
| The script in which a learner is paused as it joins | It joins in 3 of 3 attempts, and the lock is 0.16 s late. On the shared clock it joins in 2 of 6, because a queued commit index could lower its time |
| 13,000 new seeds of `7ba60ccc` and 5,000 of `66420bdc`, nine in ten on ages | No failure about time. Of nine other failures, seven concerned the history floor, one placement, and one [the reference log](weakened_checks.md#the-reference-log-after-a-forced-recovery) |
| A rolling upgrade from 0.2.0 on real processes, with ages from its finalization on | Passes |

**The cost is not established.** Without samples no record or message grows, and an append costs a follower a few more comparisons. I had only a busy machine: at 4,000 puts and 1,270 renewals a second, three new nodes used
19.8, 13.6 and 13.7 s of CPU in 10 s on the shared clock, and 20.0 and 14.6 s on ages, in alternating runs. Both pairs are higher on ages, by 1% and 8%, but runs of one clock differ by more. Measure it on an idle machine before the change.

## Becoming the default

Ages replace safety-critical code, so they were off until 74,000 seeds had run with the checks above: `490f8df8` turned them on, and `38ae4ad3` reverted that. They are the default since [that campaign](campaign-with-record-ages.md).
In a later profile they took [under 1% of the event loop](peer-traffic.md).

Once no cluster has feature level 2, the shared clock can go: `FollowerClock`, `SecondaryClock`, `AppendSample`, `TtlConfirmations`, `MissedTimeSweeper`, `Append.TimeOrder`, the time proofs in `Primary`, and the lowering in `ReplicaLog`.
