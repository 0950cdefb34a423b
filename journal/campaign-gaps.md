# Why 100,000 seeds missed the faults of 0.1.0

## Problem

Release 0.1.0 passed 100,000 seeds. On real processes it then lost updates under a lock, reordered pipelined writes, had two holders of one
lock, and extended a lock through a failover. More seeds would not have helped: for each fault, the campaign lacked the situation or the check.

| Fault | What was missing |
| --- | --- |
| A fenced write in another partition lands after the next holder's read | The check. Fenced puts were blind, and the checker compared only their tokens, which the old design did keep in order |
| Pipelined writes commit out of order | Both. Bursts had at most six calls. Linearizability allows any order of concurrent calls, and a history did not say which was sent first |
| Two holders after `close()` or another client's release | The situation. Clients only crashed, and only holders released |
| `onLost` runs late or never | The check. It read `isHeld()`, which a holder's machine does not poll |
| Two holders under a slewed clock | The situation. Simulated clocks obeyed the product's own assumption of 0.1% |
| Stale reads and repeated writes after a freeze | The situation. A pause left the clock running |
| A failover extends a lock after an idle time | The situation. No partition was idle for 30 s |
| Two HTTP callers get one token | The situation. The Java client keeps two callers of one lease apart by itself, and nothing else made calls |

The workload had been written from the design's rules, and its faults from the design's assumptions. It therefore tested that the code matched the design.
The new checks state what an application needs, and use only results and the committed log.

## What each addition finds in 0.1.0

Each row ran on 0.1.0 with only that check reporting. An activity is enabled in about 35% of the seeds, which bounds most rates.

| Check | Seeds that fail |
| --- | --- |
| `WritesCommitInOrder` | 105 of 200, as the first failure with every check reporting |
| `PipelinesMatchModel` | 117 of 500 |
| `UpdatesAreNotLost` | 83 of 500 |
| `HoldersAreToldFirst` | 255 of 500 |
| `HoldsAreExclusive` | 256 of 500 |
| Those two, with only foreign releases, only closes, or only slews | 21, 17 and 13 of 60 |
| One grant for two callers of a lease | 11 of 100 |
| `ReadsAreFresh` | 8 of 1,000 |
| `RequestsTakeEffectOnce` | 1 of 1,000 |
| `LeasesExpireOnTime`, without freezes | 1 of 600: a failover to paused secondaries after 185 s of idle time |

The repeated HTTP write is not among them. Its cause was in the code that dates a request, which does not run in the simulator. The workload
dates requests correctly, so it tests only what lies below.

## Decisions

- **Freezes are aimed.** Freezes at random times gave no stale read and no repeated write in 500 seeds. The first needs a valid read lease and a client that has
  not heard of the failover; the second needs a lost reply. Two faults now set up exactly that, which gave the rates above.
- **Long times are idle.** Scaling a whole run to minutes multiplies its cost. An idle phase keeps only heartbeats, renewals and up to two long faults.
  Such phases take 19% of the campaign's CPU samples.
- **A lease need not end.** Each record compares the time left with the true time elapsed, so a lease of an hour is tested in a run of 20 s.
- **Releases race with writes.** Waiting for a paused holder's lease to expire gives one chance per fault. A holder that releases while its put is in flight gives
  the same race in 30% of its holds.
- **Exemptions are chosen per seed where possible.** A seed freezes clients or servers, and both only with `read_lease=0`. `ReadsAreFresh` then needs no exception.
- **A freeze does not excuse a late lease by itself.** `FrozenClocks` follows which members kept the time, and allows lateness only when none did.
- **Early expiry in a history** was measured against the holder's deadline. With the margin of 12% that would have hidden an expiry 12% early, so it now uses the period.

## What the campaign found in the fixed product

| Finding | Rate | Outcome |
| --- | --- | --- |
| After a restart of all replicas, a repeated poll replaced a grant's token while the waiter took the old primary's reply to its first attempt. It held a token that was not current | Once | A poll takes only its last attempt's result, as a write does. `LateGrantReplyTest` |
| A promoted replica that lost power has an uncommitted record. The other kept power, but its time is replaced before it takes that record. Leases end late by the outage, 0.6 s there | Once | Fixed if the promotion lists the other replica. Otherwise [exclusion requires it](partition-clock.md#a-promoted-replica-that-is-behind) |
| A node with a tiny queue refused one of a named consumer's shard acquisitions. The instance joined again and repeated the same burst for ever | Once | A refused shard waits for the next rebalance. `OverloadedConsumerTest` |
| The history checker counted a replaced token, or a revoked grant of a wait, as a second grant. It took a released lock of a shared lease for a late one | 7 seeds | The checker was wrong |
| An exempt loss was overlooked because the promoted node had just ended, and the next promotion was blamed | Once | The invariant was wrong |

Narrowing the excuse for power loss took four wrong attempts. An epoch-start record is stamped before the primary has the others' time. A replica can have been off since before the lease began.
The managers can commit a join after the joiner's power loss. And a new primary can be frozen before its epoch starts.

## Liveness failures in 32,000 further seeds

| Finding | Seeds | Outcome |
| --- | --- | --- |
| All three nodes of a partition were destroyed. A forced recovery promotes only an assigned node, and the planner changed no partition without a primary. The documented remedy, an empty node under an old name, is impossible after `node remove` | 3 | Once every assigned node is declared lost or removed, the planner assigns a running one. The simulated operator declares them. `LostPartitionTest` |
| A throttled snapshot took 15.6 s, and the retention was 7.9 s or 57 KB. The records after the snapshot were gone at each install, so the learner started again for ever | 1 | The primary holds those records until the learner reaches the tail or disconnects. `SlowRebuildTest` |
| A client's call timeout was 290 ms, and a feed stream's silence timeout is 600 ms. Each new reader waited for the same dead primary, and failed before anything refreshed the routes | 1 | A reader that is not open after half of the timeout refreshes them. That reader may still fail; the next one opens. `FeedStaleRouteTest` |
| A run with an idle phase of 43 minutes exceeded 30 million events. Frames stayed constant, while the events per 100 s rose from 0.55 to 1.67 million in 800 s. A scrub every 2 s added records, and read the whole archive each time | 1 | The plan was wrong: the product did as configured. The limit stays, and an idle phase has at most 200 scrubs |

Six failures in another 50,000 seeds had these causes too: four the first, one the third and one the last. The last one was first attributed to the named consumer's refused shards, but that seed has no consumer.

Rejected options:

- **Listing every running node as a candidate for a forced recovery.** An empty node would be offered while the replicas are only down.
- **An unbounded hold.** Archive files are shared by all partitions, so a stalled learner would fill the disk. A hold yields once the history exceeds the
  available space. A snapshot that outlasts that much history is [repeated unthrottled](rebuild_repeats_after_history_is_deleted.md).
- **Skipping held files, as pinned ones are skipped.** The byte limit would then delete the newest history of other partitions.
- **A silence timeout that follows the call timeout.** On a slow link it would close connections whose handshake is about to complete.

## A late lease after a rejoin

In one seed of 60,000 a primary was frozen for 1.15 s in total. Meanwhile one member was evicted and the other was killed. The evicted one rejoined, which replaced its time (R11), so leases were late by the freeze.
`FrozenClocks` still counted it as having the true time. It now knows that a replica joins with its primary's time, and the lateness stays limited to the time frozen. `FrozenPrimaryRejoinTest` pins that.

The primary could keep counting an evicted replica until its next commit or read. That was not built: it adds a case to the rule that exclusion depends on, and does not help a replica that was evicted before the last commit.

## Five seeds at 94acde52

These failed among 100,000. Neither the product nor a check has changed for them.

| Seed | Sequence | Next step |
| --- | --- | --- |
| 10076990 | A partition had two members. One returned from a total power loss on a copy that was 1 s old, which R19 cannot detect. The other started on an unmounted volume and reported an empty log. It was restarted with its volume, and 0.4 s later, before it had registered, the managers promoted the copy. 34 committed records were lost. The guarantees except a good copy that is unmounted; this one was mounted again | A report from another store could count as an absence, so that the promotion waits for `recovery_timeout`, and could lapse with its process. That changes R7, so the model comes first |
| 10063806 | The primary's syncs hung. It created no record for the writes that arrived, and `LagDetector` sees only records, so it never handed over. The first guess, a closed commit window, was wrong | Find what the writes waited for; row loads are the suspect |
| 10025747 | A learner copied history at the limit of 177 KB/s throughout, and joined 16 s after the check's timeout | The timeout ignores the plan's bandwidth |
| 10049260 | Scans of 1 MiB values share that limit, here 144 KB/s, and waited 3 to 9 s. With eight times the limit the seed passes | The same |
| 10075389 | The error names partition 3, and the check that failed has an index of partition 0. Probably a new watch expired while it opened, under a retention of 1,892 bytes, and `FeedActor` applied the previous watch's check | Check a failed open against its own watch |

## Cost

A seed has 171,000 events on average, up from 90,000.
