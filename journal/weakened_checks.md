# Checks of the simulator and of histories that had been loosened

A model reviewer of the diffs since 0.1.0 listed 23 loosened checks. These are the ones of the simulator and the history checkers.

## Restored

| Check | It excused | Now |
| --- | --- | --- |
| `RestartsKeepCommittedRecords` | A loss beside a surviving copy | See [the restart rule](recent_disk_copies_lose_writes.md) |
| The history checkers after a forced recovery that gave up records | All of them, in every partition | They all run. Only the final read skips the keys of the partitions that lost records. Clients are stopped before the recovery, so their calls are checked there too |
| `EarlyExpiryChecker`, after a freeze | 510 ms of any TTL, also with `read_lease=0` | The run's `read_lease` plus 2%, so nothing by default. `EarlyExpiryCheckerTest.excusesNoMoreOfFreezeThanReadLease` has both bounds |

Seeds 15,020,000 to 15,021,199 passed with the last two; 19 of them gave up records.

## Kept, with the reason

| Check | It excuses | Why no violation passes |
| --- | --- | --- |
| `EarlyExpiryChecker`, for leases | The frozen time of any replica | Only the simulator records freezes, and there `LeasesExpireOnTime` checks the same leases in true time. Nothing excuses an end before the holder's deadline |
| `EarlyExpiryChecker`, a primary's lag | The lag that the simulator measured, up to the previous commit's latency | A primary cannot know a time that has not reached it. One that ignores its members' times exceeds that bound, which `PromotionClockRulesTest` shows. Real histories have no such event |
| `UnreportedGrants` | Grants that no call returned | Each must be matched with a call that can have caused it, and has a count. `HoldsAreExclusive` and `GrantsAreExclusive` check the holders themselves |
| `HoldsAreExclusive.isExtendedByFreeze` | A frozen holder's belief | Only once its deadline has passed in true time. No code can notice a freeze of its own clock |
| `FeedActor` polls every 1 ms in the liveness phase | Nothing of the product | Writers have stopped by then, so the think time only added the test's own delay to the 30 s that the feed gets. Before that phase the reader is slow and stalls |
| At most 200 scrubs in an idle phase | More frequent scrubs while no client runs | The other phases keep the drawn interval. The limit on events, which the scrubs exceeded, is unchanged |
| `PlacementPlannerTest`, a drain | An earlier handover | The rule changed on purpose, and the test has both bounds: no handover in 1 s, and all within 11 s |
| `AmplificationTest` | `UNAVAILABLE` instead of `OVERLOADED` | The partition is stalled in that test. It now also bounds the memory in use, and requires its release |

## Restored after a second review

A model reviewer who wrote none of these changes checked the tables above, and found that these still excused too much.

| Check | It excused | It now allows |
| --- | --- | --- |
| `LeasesExpireOnTime.checkNotLate` | Any lateness in the records of a lagging primary | The frozen time of the partition's replicas since they last all had the time, up to the record's creation |
| `EpochGain` | The adopted time, also under a primary that never fails | That time after a later promotion. Before one, no more of it than that primary was frozen between its epoch's start and the lease's commit, because it then regains only its members' time |
| `LateExpiryChecker` | The freeze of any replica | The time that `FrozenClocks` counts as lost. A witness from before a frozen primary has regained its time also gets that lag. A secondary's freeze counts only if it is promoted meanwhile |
| `FeedMatchesLog`, for a start from `earliest` | Whatever the store said it had deferred under `retention_bytes` | After an earlier such start, records that are past the retention in true time, or that were checkpointed when the archive files on the simulated disk exceeded the limit |

Seeds 15,121,000 to 15,121,299 and 15,122,000 to 15,122,899 passed, in a copy of the simulator that freezes servers far more often. The checks found nothing in the product.

## The recorded power outages

A recorded outage excused late TTLs and locks in every partition. It followed each promotion on [an old copy](old_disk_clock_ends_lock_early.md), or of a node that had ever lost power, also if an intact member kept the time.
`LeasesExpireOnTime` now lists the outages by its own rule: none if such a member resumes with the promoted one, or if the power loss preceded the last record. Each applies to one partition.
The tests are `HistoryChecksTest.exemptsNoPowerOutageOfAnotherPartition` and `OldDiskClockTest.listsOutageAfterPromotionOnCopyUnlessIntactMemberKeptTime`.

Seeds 15,410,000 to 15,410,499 ran in a copy of the simulator that always enables power losses, bad disks and unmounted volumes. They had 3,034 such restarts, of which 117 lost their excuse, and no late expiry.

One of them, 15,410,427, was a false alarm of `RestartsKeepCommittedRecords`. Both in-sync members reported from recent copies, and were unmounted before the promotion committed. The check took any unmounted volume
for one with the member's data, so it did not end the run as a loss of all copies. It now judges a member by the volume from which it reported. A report from the empty mount point excuses nothing, as before.

## A start from `earliest` after an epoch-start record

Seed 15,223,881 failed `FeedMatchesLog` at ed950929: a start from `earliest` omitted two changes that were 12 s old, under a retention of 1.2 s. They were kept only for an earlier such start, so the omission was right.
The check judged their file by its last record, an epoch-start record of 0.8 s. The store took that record to be older, because the primary had adopted a later time after it.
The check now judges by the last record that can have changes, so it still allows the omission of no change within the retention.

## Claims among due jobs

[The fix for expired jobs](expired_jobs_stall_claims.md) failed `ClaimsMatchLog` in 8 of 2,500 seeds from 15,225,000 on. The check required a job's expiry in the log before any claim passed over it, which is the wait that the fix removes.
It now takes a job to be gone once a record with a time at or after its deadline has committed. It therefore accepts a grant ahead of that expiry in the feed, and newly rejects a claim of such a job.

## Still weaker

| Check | What it can miss | Why |
| --- | --- | --- |
| `FrozenClocks.missesCommit` and `recordJoins` | Lateness in a campaign although an evicted replica kept the time | They bound the partition clock, which does lose that time. Whether one lease can make up for it depends on every reply about it. `MissedTimeTest.endsEveryLeaseAndKeyOnTimeAfterRandomFreeze` checks both bounds of leases and TTLs in true time instead, under no other fault |
| `FeedMatchesLog` under `retention_bytes` | A store that is over its limit, and omits more checkpointed files than it must | The check does not know which file holds a record |

`StaleRouteTest` has the earlier trigger of `stale_route_gives_unknown_outcome`. One more case has no strict test yet: the recovery of 70 partitions within the default timeout.

## The reference log after a forced recovery

Seed 15575668 ended one token twice. The forced recovery had chosen a deposed primary, whose records 586 to 641 of epoch 1 the simulator appended behind the lost records 583 to 585 of epoch 2.
The reference is now truncated at the first record in which the chosen replica differs, and `GrantsAreExclusive` undoes the lost records, so it checks the chosen history whole.
Leaving the deposed primary's records out also passed, but checks less. On commit `81454e76` the seed fails, and passes with only this change.

That was not enough. In seed 17013662 the deposed primary's tail held a put that its client had repeated at the next primary, and `WriteResultsMatchLog` saw it twice. Undoing the lost put would leave other false alarms:
the next primary may also have refused such a write, or ordered it differently. Those records never committed, so the invariants on clients' results no longer see them. They used to see only the part beyond the lost history's end.
