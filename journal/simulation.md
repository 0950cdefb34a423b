# The cluster simulator

## Design

Every part had its own randomized test, but the whole system had never run under faults.

- **The committed log is the reference.** A decorator of the log store reports each commit at the instant it
  happens. Reads, write results, holds and feed changes are compared with it at once, so a failure stops
  the trace at its cause. The history checkers still run last, because they need no inside knowledge.
- **Start-up is shared** with real processes (`NodeAssembly`), so store ids and R16 are simulated too.
- **Runs that need an operator are kept.** Forbidding crashes while a disk is being rebuilt would have
  avoided R7's hardest states. About 3% of seeds end in a forced recovery.
- **Cost.** The aim was 0.1 s of CPU per seed. 8,000 seeds of the first version took 0.17 s each, for 79,000
  events and 17 simulated seconds. The profile was flat (simulated runtime 23%, checks and workload 22%, core 20%),
  so only shorter runs would have met the aim.

## Product bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| A replica that was deleted and assigned again never saved a clock sample: the store forgot the old one, but `PartitionClock` believed it saved. After a restart of all replicas the downtime was lost, and leases expired late (once by over 20 s). | `LeasesExpireOnTime`, 10 of 11,000 seeds | Deletion clears the clock. |
| A manager leader that kept its Raft quorum but could not reach some nodes left their partitions down for as long as that lasted. | The lasting-fault probe, 3 of 1,500 seeds | Followers relay such a node's link (`LeaderRelay`). Resigning was rejected: it loops when no manager reaches every node. |
| A learner that restarted between its snapshot and the end of its history download joined without the history. | Reading the code; a scenario confirmed it | A log base that a rebuild set has epoch 0, and the download resumes after a restart. |

Faults that all heal before liveness is checked could not show the second bug: 11,000 seeds missed it.

## Mistakes in the simulator

- The operator's delay before a forced recovery was counted once per partition against the 30 s limit.
- The lasting fault struck the manager leader 0.1 to 0.5 s after `init`, before the third manager had joined.
  That is two of three managers down. A run now starts once all are current; `init` itself returns earlier.
- A graceful restart aimed at a manager stopped a second node during the lasting fault.
- Seed 1183472 damaged the same block on all three replicas, so `CURSOR_EXPIRED` was right. The reader polled 1.6 s later. By then one replica had
  restarted and listed the damaged block again, and `FeedMatchesLog` took that for retained history. It now counts a dropped range only once it is stored again.

The runs also found two bugs in the history checkers: a false early expiry after an unobserved put with a
TTL, and an exception when no feed change had named a lock's slot.

## Can the checks fail?

Twelve one-line mutations ran for at most 200 seeds or 100 s each.

| Mutation | Failing seeds | Caught by |
| --- | --- | --- |
| Acknowledge before the sync | 194 | `CommitsAreDurable` |
| Reply before the observed record commits | 150 | `HoldsAreExclusive`, `ReadsAreFresh` and others |
| Ignore a pending proposal's members | 66 | `CommitsAreDurable` |
| Do not discount drift | 28 | `LeasesExpireOnTime` |
| Keep an earlier epoch's clock samples | 8 | `LeasesExpireOnTime` |
| R7 promotes the lowest report | 8 | The product's own check, `CommitsAreDurable` |
| Join without the epoch-start record | 3 | `CommitsAreDurable` |
| Skip the lease wait; do not revoke a lease | 0 | |
| Commit older epochs; accept stale appends; a snapshot discards a matching log | 0 | |

The two read-lease mutations need a read at a deposed primary within milliseconds, so
`DeposedPrimariesCannotRead` now issues that read itself. In 100 seeds it caught the skipped wait twice. The
missing revocation and the last row's three mutations are still not caught in so few seeds.

## Toward 100,000 seeds

The first 10,000 seeds were clean, and suggested that more would be. They were not: in about 160,000 further seeds a new kind of failure
appeared every 15,000 or so.

| Failure | Cause |
| --- | --- |
| Replicas never agree | A snapshot's copy outvoted the intact replica; then the last replica's damaged row could not be copied ([damage](damage-containment.md)) |
| Replicas never agree | A damaged replica refused one order to discard, rejoined, and never reported again |
| A lease expires late, three kinds | An adopted time was not saved; a snapshot dropped the clock; uptime was added to an old sample ([streams](replication-streams.md)) |
| A drain never ends | A node was avoided for ever after it had failed to join ([placement](placement.md)) |
| A partition stalls | A primary without a manager link missed the last change of the previous leader |
| A false late expiry | The history checker combined two readers' coverage |
| A call fails although only a node without replicas is cut off (seed 848556) | That node had a stale map, and the client drew it three times in a row as the one to ask. It now draws without replacement |
| A move never ends (seed 1037747) | All three targets had failed seven times, so the leaving primary waited out their backoff of over five minutes. A required handover now waits at most an eighth of that |

Three fixes had no named test at first. `rebuildsDamagedReplicaThatRefusedStaleDiscardOrder`, `countsOutageByReplicaThatRestartedRightAfterSnapshotInstall`
and `replacesUnlinkedPrimaryThatMissedChangeOfEarlierLeader` each fail with their fix reverted.

The simulated operator now also recovers a partition whose only
running member cannot be copied. At first any damage on that node sufficed, which could hide another partition's stall. Now the node must still
store a row of that partition that the simulator altered. Damage that sets a whole node aside ends its process, so it never reaches this rule.

**Seed 575277 at `ca41442`.** A segment's header named 11,776 bytes, but after a power loss the file had 2,048. `JournalSegment.create` had
reused a file whose extension had a failed sync, and trusted its size. It now writes the last byte again. A first test of this guess passed without the fix, because
it stopped before the journal reached that segment; `FailedSyncTest` now goes on.

## A campaign that ran out of memory

At `fdbceef`, seven seeds between 368,947 and 369,121 ran out of a shared 14 GiB heap, and the campaign then continued. Two guesses failed:

| Guess | Result |
| --- | --- |
| A leak across seeds | No. The live heap was 21 MB both 40 s and 150 s into a campaign, about 2,000 seeds apart, with one cluster per thread |
| One of the seven, or an earlier seed that was still running | Not on a replay at that commit. Of seeds 365,000 to 369,149, and the long or large-value seeds from 361,000 on, none allocated more than 4.6 GiB in total. The largest of the seven kept about 0.5 GiB |

The runner could have hidden the culprit: an `OutOfMemoryError` outside a simulated process ended that worker thread without a message, and a
seed that never finished was never printed. Each seed now has its own thread. One that fails by an error or runs for five minutes is a failure,
and a failure for lack of memory lists the running seeds by their allocation.

Seed 807400 at `5bd2277` then ran out of memory alone, from **an unbounded queue in the product**. A primary asked a learner for an acknowledgement
whenever its clock sample was too old for a join (R11), and each acknowledgement caused a review of all learners. With two learners behind a slow link,
each answer therefore caused two requests. Few events carried ever more frames, so the event limit never applied. A stream now asks at most once per
heartbeat interval; without that, `limitsClockRequestsToTwoDistantLearners` counts 83,997 appends in 10 s. This probably also caused the first
incident, but no seed of that campaign has shown it. `TrafficIsBounded` now fails seed 807400 on that commit within seconds.

## A deaf node that deposed both of its peers

In seed 727083 at `76a6dda` one node heard nobody, while the manager leader stopped hearing the two others. That made two witnesses against each,
and the deaf node became the primary. The others were relayed 0.25 s later, but its reports delayed their readmission by 3.2 s, and its own failover then
waited 1.5 s for confirmation: more than the 5 s that the probe allows. A reporter that two linked nodes suspect, even down ones, now delays no readmission.
The first version counted only down nodes, so the first readmission restored the delay of the second.

This was the only failure in seeds 700,000 to 740,499, which ran on seven successive commits. The last 11,500 ran with the fix.

## Known limit

When R7 promotes a replica whose machine lost power, the time it was off does not count, even if another
restarted replica kept power and could prove it. Leases then expire late, never early.

## The cost of a seed

A profile of 400 seeds is flat: the simulator's checks take 21%, Raft 10%, and no method over 4%. So a campaign's length follows from the cores alone.

- A directory summed its files' sizes at every growing write. That was 2.6% on average, but seed 20305401 had 16,000 archive files and ran out of real time. The sum is now kept current; the trace hash of the 400 seeds is unchanged.
- Huge pages and compact headers took 2,108 ms of CPU per seed against 2,313, in one pair that ran side by side on a busy machine, compilation included.
