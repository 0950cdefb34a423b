# The independent audit

The auditor wrote none of the product. It listed the promises of the design and the documentation
([guarantees](../docs/guarantees.md)), read the safety-critical code, and recorded clients under faults.

## A second recorder and checker

`tenure bench` and `tenure check` come from the product's authors and record only the Java client, so `verification/audit` was
written from the documentation alone.

A general linearizability search was not needed. Versions and tokens are log indexes and every put has a unique value, so a last
read of the feed proposes one order for each key. Giving each call the earliest state that fits, in order of start time, then decides
exactly and in linear time whether that order explains the results. A wrong feed cannot hide anything, because it is only the
proposal: it must agree with every reply, reader, scan and snapshot.

The workload aims at error paths: Java clients with call timeouts of 0.4, 3 and 30 s; HTTP attempts that are abandoned after as little as 10 ms
and repeated on another node; holders that keep writing with an ended token; readers that switch between Java and HTTP, and stop
inside a transaction.

## Runs

| Commit | Run | Result |
| --- | --- | --- |
| `ca41442` | 15 min on one machine, and 580 s on six | No promise violated, but `documented_errors` failed in both, on the two recorder defects below |
| `ca41442` | 3 min and 150 s, with the recorder fixed | Held |
| `e42ee6a`, `51b9939` | 5 and 6 min on four saturated cores, seeds 1781671430 and 995263677 | Held. A process took 20 to 40 s to start, so calls stalled for up to 60 s |
| `6adeb83` | Seed 816284099 | Stopped unchecked after 7 min, because a fix followed |
| `efa4656` | 15 min with 104 faults (seed 1855985490, 599,219 calls), and 490 s on six machines (475,014 calls) | Held. A split of two servers from three, 40 s after a power loss of all, stalled half of the load for its 10 s. Most server logs were lost with the power, so the cause is not confirmed |
| `c1d7e72` | [The published runs](#the-runs-of-release-010), each made once | Held. The same split stalled writes for 1.0 s. These runs hold little data, so they barely test snapshots of many chunks |

A role that may read one prefix got 30 of 30 values, 29 of them through a relay, and 30 refusals outside it.

At `7089885`, with TLS and beside the `contended` load, three runs of `all-faults.yaml --audit --duration 5m` on 8 cores had 90 faults and 527,525 calls in all
(seeds 1764896735, 1985289618 and 922825732). All 20 checks of the audit and all 14 of `tenure check` held.

## The runs of release 0.1.0

Every check held.

| Cluster | Faults | Duration | Java and HTTP calls | Relayed gets | Longest call of the load |
| --- | --- | --- | --- | --- | --- |
| 5 nodes and 3 managers on 8 cores of one AMD EPYC machine | 82 from `all-faults.yaml`, seed 2112849030 | 13 min | 477,149 | 259,000 | 32 s, in a series of stops of every process |
| 5 virtual machines with 4 cores, each with a node and a manager, and one for the clients. The load had a restricted role | 20: power loss of one, two and all servers, partitions (one-way too), pauses, packet loss, a slow disk, a wiped disk, a clock step | 490 s | 525,516 | 286,000 | 17 s, after a power loss of all servers |

On the virtual machines, no call on a key waited 1 s when one server lost power, paused or was cut off from everyone. These faults cost more:

| Fault | Stall |
| --- | --- |
| Two servers lose power | 1.0 and 1.2 s |
| A server loses 10% of its packets | 1.7 s |
| Clients reach a relay, but it does not reach the primary | 2.6 s, for gets of hot keys |
| Two servers are cut off from the others within 90 s of a power loss of all | 1.0 s, but all 10 s in an earlier run, probably because the managers [wait during an outage](../docs/placement.md#repair) before they repair |
| The clients cannot reach a primary that the other servers do reach | All 8 s: only servers report failures |

## Findings from runs

| Finding | Found by | Fix |
| --- | --- | --- |
| One `acquireLock` without a wait was granted twice: its first grant expired before the reply arrived, and the client acquired again. Exclusion held, but P2 did not. `tenure check` excused such grants until [a later change](history-checking.md#grants-that-no-call-returned) | The first run of the audit's checker: 1 of 227,000 calls | Only a wait acquires again. Otherwise the call reports `OUTCOME_UNKNOWN` |
| A node exited when its disk filled up while it was starting | `all-faults.yaml`, seed 90417, on cores shared with a build, so that a start took 9 s | The start-up waits for space |
| `tenure check` reported a lock as 245 ms late. The expiry had the next index on time, but a full disk stalled commits for 0.8 s while reads of other keys stayed prompt, and the checker took such a read as a witness | `all-faults.yaml --audit`, seed 55102 | The checker was wrong. That kind of witness [no longer counts](history-checking.md#a-read-of-another-key-is-no-witness) |
| The audit's HTTP feed reader hung from the first power loss on. A dead machine closes no connection, and a reader sends nothing that would draw a reset. The local harness hides this, because its proxies deliver the close late | The second run on several machines | The recorder followed the documentation, which named no timeout. Both now resume after 15 s of silence |
| The recorder reported a replaced consumer's refused commit as an undocumented error | `all-faults.yaml --audit`, seed 1187882169 | The recorder was wrong |
| `all-faults.yaml` never relayed a get, because its load is far below the threshold | Reading the schedule | It sets `hot_key_gets_per_second: 0`. Busy connections still read directly |
| Moving a feed socket to its second thread threw if the reader had just left: 93 stack traces in five minutes, and no wrong answer | The servers' logs of seed 1781671430 | The move ends if the channel is closed |
| Gets through a relay that was cut off took 2 s, and a few 7.6 s, a quarter of their timeout. A relay that still takes itself for the primary holds the get | Six machines at `efa4656` | The client waits at most 2.5 s for a relay. The same faults then cost 2.6 s |

## Findings from reading

| Finding | Fix |
| --- | --- |
| A forced recovery added 2^40 to the base index, "more records than a generation can have". Nothing enforced that, and 35,000 writes per second on one partition exceed it in a year. Tokens would have repeated | It starts above the highest index that a candidate reports |
| After a failed sync Linux leaves pages readable but clean, so recovery reported data that the medium lacked | Recovery writes them again, and the simulated disk behaves like Linux |
| The entry of an existing data directory was not synced | It is |
| A node that was paused for longer than results are kept could apply an idempotent HTTP write twice | The write has a deadline from its arrival |
| A transaction of 17 releases, or a snapshot with many request ids, exceeded the frame limit and ended the primary. Pipelined map requests and delayed pages had no memory limit | Each is bounded |
| An undecodable record reached the journal, and an unknown enum value ended a manager | Frames are validated before they are stored |
| Every probe and scrape stayed on the heap | Completed tasks are released |
| A relay that was cut off from the primary refused after 2 s. A client with a shorter timeout never saw that, kept the route, and failed every get of the key for up to a minute | A relayed get goes to the primary after a quarter of its timeout |
| Renewals waited behind the parked calls that resume after a failover, while expiry already ran | They pass those calls |

[Library assumptions](library-assumptions.md) has the sources behind some of these.

## Examined and left as they are

**A get can overtake the same client's unacknowledged write.** The two calls are concurrent, so either order is linearizable, and the
Java API says so.

**Expiry is late if the only replica that kept power returns after the partition serves again.** The two that rebooted cannot tell this
from a power cut of all three. The late replica's bound holds only for deadlines from before the outage; adopting it would end newer
leases early, and exclusion outranks prompt expiry.

**A fenced write in another partition can starve.** It repeats three calls until the key stays unchanged for their duration. On four
saturated cores, with round trips of 0.1 to 0.2 s, such writes of the three hottest keys took 11 to 30 s and held back the same client's later
writes of those keys. The last one was refused without effect. A server-side fence would need a token stored with every key.

## Changes to tests and checkers

The auditor reviewed each change to an existing check since `91207e9`.

| Change | Verdict |
| --- | --- |
| `68a1674`: the simulated operator recovers only a partition whose primary stores an altered row | Stricter. It adds a condition to an exemption from the liveness check |
| `083f975`: unreported grants are matched with calls | Stricter and sound. Each call that could not exempt a lock before has an allowance of zero now. A refused wait stays ahead of later acquires in the queue, so its token limit is valid |
| `083f975`: a read of another key is no witness of late expiry | Accepted. The old witness accused a correct history, so no sound check can keep all of its detections. The new one subtracts a whole period from a deadline that was discounted, which errs early. It applies only if the next holder never renews; `verification/audit` polls the lock itself every 50 ms, and is unchanged |
| `083f975`: two histories in `HistoryChecksTest` | As strict. The faulty history of the restarted period is identical. The other test keeps its limit, and gains the index that proves lateness |
| `719f4a3`: the writability test of `NettyNetworkTest` sends from the accepted side | As strict: the same assertions, also for a moved socket |
| `4993674`: that test moves the socket after its output is queued | Stricter: it covers output that is left in the channel |
| `76a6dda`: `ParkedCallsTest` no longer asks `isResuming` | As strict. It asserts the order of dispatch, and the refusal, that the flag controls |
| `98dd1a0`: `FeedMatchesLog` ignores a replica for a range that it once dropped and has not stored again | Accepted. It only removes accusations, and a correct reader can have been refused by that replica. It would miss a wrong refusal of such a range after a restart or a rollback lists it again. A reader that gives up at the first `HISTORY_MISSING` failed 114 of 1,200 seeds under both versions |

## Token order after a restore

A restore cannot know what the old cluster did after the backup, so it starts at the wall clock's count of microseconds. A forced recovery
adds 2^40, which is 13 days of that count. So a restore, a forced recovery and a second restore within 13 days lowered one partition's
tokens, with correct clocks.

| Option | Verdict |
| --- | --- |
| Always start 2^44 above the backup, plus the time since it | Restoring Monday's backup and then Tuesday's starts lower the second time, which is a more common case |
| Add 2^44 for each restore in the backup's ancestry | It does not help if the same backup is restored again, and a return to an older ancestor's backup starts lower |
| Count nanoseconds | It shortens the 13 days to 18 minutes, but tokens exceed 2^53 and lose digits in JSON |
| Take every forced recovery's index from the clock | Each would depend on a clock that may step |
| Limit it to the clock's count, only in a restored cluster and only if the count exceeds every reported index | **Chosen** |

The last option was first rejected together with the one before it, which was wrong. A clock that is ahead or far behind changes nothing. A review added a
least margin of 2^24 records, for a clock that has stepped back to just above the reported index.

On real processes at `db0ba48`, one lock's tokens rose through a backup (6), a forced recovery (1,099,511,627,778), a restore
(32,180,254,845,216), a forced recovery (32,180,277,573,224), another one, and a second restore of the same backup 7 s later (32,180,301,039,259).
Old cursors were refused, and without `--holders-stopped` so was a lock.

## Reading the source after R18 to R22

Seven model-run audits each read one area that the auditor had not written, for sequences, and proved each finding with a failing test. The random campaign had reached none of these.

| Area | Findings that lose or repeat data, or give two holders; all fixed |
| --- | --- |
| Managers, access, HTTP, commands | `lock run` left its command running under an exported `SHELLOPTS`, or after SIGTERM to its watchdog. One rolled-back disk destroyed a recovered manager group. Tokens fell across a restart, a backup and a restore |
| Reads and writes | A write applied twice after its primary rebooted and its client froze. An abandoned put landed after an acknowledged delete |
| Locks | ShedLock ended early after a frozen primary, and on a fast clock. `onLost` was skipped by a close during a refused release, or waited for itself. An HTTP wait of 0.1.0 took another request's grant |
| Replication and disks | A learner that was ahead of frozen members ended a 10 s lease after 8 s |
| Feed | None in the feed itself. Change ids differ across the upgrade and across a restore, which is documented, not fixed |
| Writes again, snapshots, replay, drain | None. A command of `feed --exec` could outlive its feed |
| Locks again | A close before the loss timer skipped `onLost`. A long freeze ended a ShedLock key during `extend` |

A failing seed then showed that a snapshot or a checkpoint could become durable before its clock sample, which also ended a lease early. Both readings of the locks
found faults, and so did each look at the partition clock, so those two areas need another.

## Reading the value log, transfers, handovers and watches

A model-run audit read what is new from `7089885` to `c22b0ba8` in these areas. It found nothing that loses or resurrects an acknowledged change, and one repeated delivery.

| Area | Promise, and sequences examined | Result |
| --- | --- | --- |
| Value log | P1, R16: a flush that RocksDB starts itself, power loss within an index checkpoint or a file's deletion, reuse of a file's id, a full disk, a failed sync, relocation beside reads, views and a dropped keyspace, inline rows of 0.1.0 | None. Values are synced before any flush, and a file is deleted only after a flush that began when it was dead |
| Row cache, write-back | P2: a read on the event loop beside a batch or a load, a checkpoint across a snapshot's installation, sweeps of a deadline index that lags, scans that skip empty ranges | None |
| Batched syncs | R1: the end of pacing, and shutdown, with a sync pending | None. Only the start of a sync is delayed |
| Windowed downloads | R6: a source that is deposed or finds damage between chunks, a close with chunks queued | None. Only the empty last chunk installs a snapshot |
| Evictions, handovers | R3, R4, R6, R8: reads while a handover is pending, a primary that leaves the in-sync set | None. Every proposal passes `Membership`, and such reads are confirmed with the successor |
| Feed | P4: prefix groups that trail the published index, rewinds, backlog turns, idle consumers' overlays across a change of owner | None |
| Watches | P4: catch-up across a recovery's gap, late members of a merged stream, cursors into lost history or within a snapshot | **A watch of one name delivered its row twice** when it resumed from a prefix's cursor within the snapshot, because its page is a get, which has no start key. Rows up to the cursor's bound are now dropped |

The simulator does not run the value log, so its interplay with replication is tested only on real processes. Its lock-free overwrites were read for x86's memory order only.

## Reading the clock, expiry and the gateway's path

A further model-run audit read the partition clock, expiry in turns, request ids, the client's retries and holds, the call queues, channels and credentials. It reproduced no lost data and no second holder.

| Finding | Evidence | Change |
| --- | --- | --- |
| A learner joined while its lowered time was not on disk. A crash could restore the higher time, which a primary adopts from any incarnation of a listed node | The join is reproduced. An early expiry is only suspected: three scenarios with a crash after the join showed none, and the reason was not established | A replacement counts for a join only once it is durable |
| The history checkers and `FrozenClocks` excused the freeze of any node | A falsified history | Only a node with a replica of the partition counts. A history that names no partition for a key still excuses all |
| `InvalidFrameTest` skipped the forwarding role | | It covers every role again |

| Changed check | Verdict |
| --- | --- |
| `586e3bf`: the clock scenarios block the journal; the simulated feed reader does not sleep during the liveness check | The scenarios are stricter. The reader's own think time no longer counts against the feed, and the limit is unchanged |
| `FrozenClocks.recordJoins` | It matches the guarantee about a replica that rejoins a running primary |
| `EvictionTest`, `PlacementPlannerTest`, `ManagerServiceTest` | They follow the new health policy, and are not all as strict: a write behind a stuck sync may take 770 ms instead of 570, and a draining node is shown to keep its primaries for 1 s instead of 30 |
| `AmplificationTest` | It bounds memory directly, but accepts any failure where it required `OVERLOADED` |
| Deleted with their classes: the tests of `RecoveryBudget`, `RequestPacer`, `CommitBacklog`, `CallScheduler`, `ParkedCalls` and `Timeouts` | No replacement was found for the test that a renewal overtakes the parked calls after a failover |

## Reading claims, counters, consumers and starts at a time

A model-run audit read claims, increments, acquiring transactions, deletes by prefix, record metadata, application cursors, reset and skip, several prefixes, relayed gets and the learner's join.
It reproduced no lost data, no second holder and no repeated write. It reproduced one reader that missed changes, and two more findings were reproduced later.

| Finding | Evidence | Change |
| --- | --- | --- |
| **With application cursors and `untilCaughtUp`, an instance finished without delivering its changes.** The cluster's cursors decided that, and were ahead of a restored output until the first read | `RestoredOutputTest` | The application's cursors are committed before the comparison. A shard that no instance has resumed yet is still judged by the cluster's cursor |
| After a failover, a parked renewal followed one turn of parked writes, 25 of 500 | `CallQueueTest` | The renewals' queue is activated first |
| The join waits only for the drop of an ordered replacement. If the primary is frozen after that one, a commit lowers the learner's time again, and an acknowledgement can report it before it is durable. A join and a crash within that sync could then end a lease early | `PartitionClockRulesTest` shows the join | [An acknowledgement waits for the drop](partition-clock.md#a-promoted-replica-that-is-behind) |
| A start at a time trusts `estimateRetention` for deleted history. After `retention` or `retention_bytes` is raised, or damaged history is dropped, it can start at the earliest change instead of failing with `CURSOR_EXPIRED` | `FeedTimeTest` | [Each log stores a bound on that time](change-times.md) |

Two wrong guesses: a rebalance does not replay from an older application cursor, because opening a reader stores that cursor, and an acquiring transaction is never sent as a second call, because it cannot wait.

| Changed check | Verdict |
| --- | --- |
| `blockForwarding` and the held `CHANNEL_OPEN` in the lock and clock scenarios; `ConsumerRulesTest`; `ReferenceModel`; `WriteResultsMatchLog` | As strict |
| `HttpFailoverTest`, `MonitoringTest`, the parked writes of `CallQueueTest` | Stricter |
| `EvictionTest` | 570 ms again |
| `AmplificationTest` | It requires refusals, all `UNAVAILABLE`. A read without memory now waits in its caller's queue, so the stalled partition refuses it, and not the memory budget |
| `PlacementPlannerTest` | The 30 s were a lower bound from the backoff that the penalty replaced. The primaries now leave in 8 s, and the test requires 11 s |

A second model-run review of changed checks:

| Changed check | Verdict |
| --- | --- |
| `0e12966a`: the variant with a repeated claim expects `RequestsTakeEffectOnce` | As strict. No invariant changed; that one sees the second record first, and `ClaimsMatchLog` keeps a variant of its own |
| `AmplificationTest` | It had lost the exact number of held pages. It now requires that every call that was not refused gets its page, and that those fit in the budget. A read that waits instead of being refused holds only its request |
| `PlacementPlannerTest` | It required only that one primary stays for a second. It now requires all of them to. A suppressed node still takes no primary; a drain ignores only the penalty of earlier incarnations and of refused handovers |

## Reading the last clock fixes, the client's windows and continuous backup

A model-run audit read `30bdd90b`: the learner's durable time, the TTL guard, the bound on missing history, the client's two windows, application cursors, claims and increments under retries, reused idempotency keys,
the gateway's forwarding, the value log's commit and collector, and continuous backup. It found no second holder, and no lost or repeated write in a cluster. **A restore could lose acknowledged writes**, so backup needs another reading.

| Finding | Evidence | Change |
| --- | --- | --- |
| `restore --time` stopped at the first segment that had only later changes. Times rise only within a partition, so after a backlog it dropped other partitions' earlier changes and reported success | `RestorePointTest` | It reads up to the last segment with an earlier change |
| `--all-changes` took the newest chain even before that had caught up, and so restored less than the default | `RestorePointTest` | Both take the chain that is complete to the latest time |
| A failover let an exited or revoked waiter block a lock for its period | `HoldRulesTest`, `HoldStateTest` | [Provisional grants](absent-waiters.md). The auditor wrote this change, so nobody has reviewed it |
| The default restore cuts by the primaries' clocks, so one that is ahead omits up to that much of the last writes | Reading | None. `--all-changes` includes them |

| Changed check | Verdict |
| --- | --- |
| `FlowControlTest.refusesNoCallDuringAStallOrTheCatchUpAfterIt` | Weaker, with the product: a backlog that needs over 1 s of service after a stall now gets definite refusals |
| `DataCommandsTest`, `ManagerServiceTest`, `GatewayAccessTest`, the conformance suite | As strict. They follow intended changes, and the cases that they lost are tested elsewhere |
| Two ShedLock variants that also disable the primary's TTL guard | Accepted. They no longer show that ShedLock's own rule is needed beside that guard |
| The harness's health criterion, `EarlyExpiryChecker`, `AmplificationTest`, `PlacementPlannerTest` | Stricter |

Four runs with TLS and `--audit`, on 32 cores at load averages of 100 to 200. None violated a promise, and the harness failed all four, because a server still ran 10 s after SIGTERM.
The probable cause is an HTTP request that is accepted during the 5 s of handovers and then waits 10 s for a primary.

| Commit | Run | Result |
| --- | --- | --- |
| `30bdd90b` | `gateway-faults.yaml`, 25 faults, seed 610404770 | All 34 checks held, on only 829 successful calls of the audit |
| `5fbe8c15` with both fixes | `all-faults.yaml`, seed 267700974 | Unchecked: it stopped because a node was still suppressed after 120 s |
| `6bb37421` | `all-faults.yaml` for 3 min, 12 faults, seed 1006080614 | All 34 checks held |
| `6bb37421` | The same without wiped, old and corrupt disks, 23 faults, seed 2025752381 | All 34 checks held |

## Different digests in the simulator

Two of about 15,000 seeds at 79f3c92b, 9008116 and 9040933, ended with a replica that had a current header and old rows. The first suspects were the coalesced opening of views and the replay after
a rollback. The cause was the simulator's own store: a batch reads stored deadlines, that read failed with the disk, and `MemoryStateStore` kept the batch's first half. The real stores apply nothing
until the producer has returned, which `ValueLogStoreTest` now checks. Seeds 9242839 (a stale read) and 9275483 (a wrong counter) at 8d7f9434 also had such a half batch, and pass without it.

## Two further readings

One read the provisional grants and the changes to routing and watches at 6bb37421, the other read 801d1f26, `lock run`, backup, import and recovery. Neither found two holders within the assumptions.

| Finding, by reading | Change |
| --- | --- |
| `restore --all-changes` could select a superseded chain, and omit later changes | It refuses, and names both chains |
| `import` repeated a put with an unknown outcome, which could undo an application's write | Only a restore repeats those |
| After a freeze past the deadline, the grace period of `lock run` starts at the resumption | It starts at the deadline at the latest (`WatchdogTest`) |
| `partition recover --all` can promote a candidate although a newer replica returned after its listing | The request names the candidates that were compared, and the manager refuses it while another runs. With `--node` the choice stays the operator's |

Four seeds failed at 801d1f26 with [late expiries](partition-clock.md#an-evicted-replica-whose-appends-arrive-late).

## Reading backup, application cursors and the Python and Go clients

A model-run audit read `f17ed087`. It found no second holder. It found losses in restore and in a prefix deletion, and a repeated batch; each fix has the named test.

| Area | Finding | Change |
| --- | --- | --- |
| Restore | The default cut the log by the primaries' clocks and chose the chain by the backup's, so it omitted acknowledged writes that the backup had. The last three losses were also selections by time | The default is every change, each partition from the chain with its highest index, and `--all-changes` is gone. Only `--time` selects by a clock. `RestorePointTest` |
| Restore | A chain's directory without `checkpoint.json` was restored as a snapshot, without its log | It is refused. `RestorePointTest` |
| Restore | The hour without grants does not cover ShedLock, whose locks are keys | Only documented |
| Import, export | None | |
| Application cursors | After an unacknowledged poll, shards kept their tokens, so a delayed commit could apply a batch twice. The PostgreSQL example was safe, through its row lock | The instance joins again. `ApplicationCursorsTest` |
| Application cursors | `untilCaughtUp` finished without a change if stored idle progress was ahead of a restored output | An instance's own cursors must reach the end too. `RestoredOutputTest`. The reported lag is still too low until it catches up |
| Reset, skip, HTTP consumers | None | |
| Python and Go | A prefix deletion was repeated after an unanswered attempt, which could then delete keys that were put after the call had succeeded | It ends with `outcome_unknown`. `TestPrefixDeletionEndsAtUnansweredAttempt` and its Python equivalent |
| Their deadlines, renewals and cursors | No loss. Go reported a release after the deadline as a release | `TestReleaseAfterDeadlineReportsLoss` |
| A put, a grant, a failover, a gateway's call and shared watch, a feed read | None | |
| Recovery of the journal and the value log, inline rows and request ids of 0.1.0 | None | |

| Changed check | Verdict |
| --- | --- |
| `HttpFailoverTest`, `CallerAttributionTest` | As strict: the assertions are unchanged |
| `ConsumerCommandTest`, with a retention of 20 s | It allows a later warning. `ConsumerStatusTest` now checks both thresholds to the millisecond |
| `LocalProcessTest` waited for `pid` to disappear after the exit | Ineffective, because nothing deletes it then. The server's halt raced with that deletion. It is fixed, and the assertion is restored |
| ShedLock's `shouldTimeout` at 1 s | `ShedLockTest` checks the kit's 50 ms in simulated time |
| The two ShedLock variants | They leave the primary's guard on again. Freezes of 35 ms, within the read lease, catch both |
| `c3337066`, `9c8fd52a`: the audit's watch checks, `ArchitectureTest` | Stricter |
| `c8fa6fa0`: `FrozenClocks` drops an evicted replica that missed a commit | Weaker for late expiry only, and accepted: it matches the guarantee, and adopting that time could end a lease early. It also excuses a missed record without a deadline, which is more than safety needs |
| `c8fa6fa0`: `proposesNoLearnerWhoseTimeCameFromDelayedAppend` | As strict: the same assertions |

## Reading the changes after that audit

A model-run audit read the product's changes from `f17ed087` to `267712d8`. It found no lost write, and no second holder within the assumptions. It found one wrong result, in a repeated restore.
It read for sequences, and ran no faults.

| Area | Finding | Change |
| --- | --- | --- |
| Restore | **An interrupted restore could be completed from an older copy of the backup**, because the default's hash omitted the end of the log. Keys that only the first run's log had stayed, which could leave half of a transaction | The hash has the number of changes. `RestorePointTest`. With `--time`, two copies can still differ by the writes that were in flight then |
| Prefix deletion | Java succeeds only when every delete is answered. Over HTTP, an unanswered request runs on, also after a second one has succeeded | Documented. No client of ours repeats it |
| ShedLock | After a restore or forced recovery, **two tasks can hold one lock** unless they were stopped | None. The provider could first acquire a real lock, but that needs a permission that its roles may lack, and the hour without grants does not cover a longer `lockAtMostFor` |
| An evicted replica's time, the sweep before a write, joins for disk space, write order after `DISK_FULL` | None | |
| Shared snapshots and iterators, resumed scans, short event ids, application cursors, a reader's change of gateway, shared watches, `lock run` | None | |

| Changed check | Verdict |
| --- | --- |
| `611274a7`: only a commit within 250 ms gives a frozen member its time back | Weaker for late expiry, and justified by P3: a delayed append carries an old time. It is wider than needed. A slow sync counts as a delayed append, and `LeasesExpireOnTime` skips a lagging primary's records instead of allowing the time frozen, which now lasts until a fast commit |
| `611274a7`: a lease created before the members have the time that their new primary adopted | Weaker for late expiry, and justified. It also applies if that primary never fails, but is bounded by the commit's latency, so a period still ends on time from its reply. Neither allowance has a scenario of its own |
| `RestorePointTest`, `ApplicationCursorsTest`, `JoinVariants`, `WatchChecks`, `ScanTest`, `ClientClockTest` | As strict. They follow intended changes |
| `LocalProcessTest`, `GatewayFeedTest`, the two ShedLock variants | Stricter |
