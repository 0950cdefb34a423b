# The audit of 0.3.0

A model that had written none of the product recorded clients under faults, and read the release's changes to tests and checkers. It then made the two fixes below, which nobody else has reviewed.

## The recorder

It is a black-box program outside this repository, in Java and Go, and uses Porcupine. Java and HTTP clients run through nodes and two gateways, with TLS, against five nodes and three managers. One stream of faults kills, pauses, freezes, starves and cuts off servers,
and cuts their power, or slows, fills, wipes and rolls back their disks. A second one overlaps it, and a third kills and pauses the clients.

Its 33 checks from 0.2.0 cover [the guarantees](../docs/guarantees.md) of keys, locks, leases and the feed. They were adapted in three places: every idempotency key has its date, and one without must not succeed; cursors can have format 5; and a fenced write may follow a higher token only if both grants are shared.

| New promise | Check | In `verification/audit` |
| --- | --- | --- |
| Shared holders stay within the permits, in the log and as clients believe | `capacity` | The clients' view |
| Lists of grants, checks of tokens and refusals match one state; shared grants end on time | `shared_reads` | No |
| A set is taken in order, with one lease for each partition, leaves no lock after a refusal, and fences as a whole | `lock_sets` | Grants and refusals, in Java |
| The next conflicting holder sees a fenced write | `fenced_visibility` | For exclusive locks, as before |
| Gets and value conditions see the state before their record; an atomic read sees one instant | `transaction_reads` | Gets and conditions |
| An increment stays within its bounds, and is refused only beyond them | `bounds` | `counters` |
| Attempts count grants; a dead letter moves in one record after the last | `job_attempts` | Yes |
| A delay ends neither early nor late | `job_delays`, `claims` | Not early |
| `earliest` starts at the first change while retention has passed none | `history_floor` | No |
| Record ages, heartbeats and admission change no answer | All, with `record_ages`, a starved event loop, and bursts of 1,200 puts | |

No run tested the budget of evictions, a gap in the history, a refusal with `OVERLOADED`, an upgrade, or a stepped wall clock.

## Runs

Each run had about five minutes of faults. A *falsification* edits the record so that it breaks one promise; all 57 were detected on the first run's record.

| Commit | Settings | Machine | Faults | Calls | Checks that held |
| --- | --- | --- | --- | --- | --- |
| `96658d6a` | `record_ages=true` | 4 saturated cores | 23, and 80 overlapping | 223,419 | 41 of 42 |
| `66420bdc` | `record_ages=true retention=40s`, values up to 350 KB, mostly faults of disks | 12 shared cores | 18, and 75 | 674,597 | 42; `history_floor` does not apply |
| `38ae4ad3` | Default | 12 shared cores | 31, and 69 | 767,924 | 41; 42 after a correction of the check |
| `76139054` | Default | 12 shared cores | 36, and 75 | 969,801 | 42 |

Every run also had a small state cache, short checkpoint, scrub and rebuild delays, and `hot_key_gets_per_second=0`. No check bounds a stall. The longest followed a power loss of all servers: 7.0 s in the third run, and 19 s in the fourth, JVM starts included.
The extended `verification/audit` held all 28 checks under `gateway-faults.yaml` for three minutes (seed 882749373, 25 faults).

| Finding | Outcome |
| --- | --- |
| In the first run, five claims passed over a job whose delay had ended | [Fixed](job-attempts.md#a-delay-that-outlasted-its-time) for a queue's next 1,024 delays |
| 973 stack traces in the logs, one for each TLS connection that was reset at once. Socket options were set on its closed descriptor | Fixed; `SecureNetworkTest` |
| In the third run, a claim had `attempt` 1 for the second grant of a job | The check was wrong. Its first HTTP attempt got the old value, the job was written again, and its retry got the present value, as documented. The check now expects 1 for a version above the token, and still detects its falsifications |
| With 40 s of retention, two consumers with application cursors got `CURSOR_EXPIRED`. Their instances lived 0 to 20 s, and one stores the cursor of a partition without matching changes only every 10 s | Not a wrong answer: the records were older than the retention |

## Changes to tests and checkers

These verdicts come from reading the changes from `81454e76` to `1ee9a5d6`.

| Change | Verdict |
| --- | --- |
| The reference log is truncated where a forced recovery diverges | As strict. It needs a record at or below the generation index, so only a forced recovery reaches it. |
| The records of that divergent tail reach only `GrantsAreExclusive` | **Weaker, outside the fault model:** no client result, shared grant or deadline is checked against them. It followed a failing seed (17013662) |
| `LeasesExpireOnTime` leaves partitions on record ages to `DeadlinesFollowAges` | Unchanged on the shared clock. On ages it is stricter for early ends, covers TTLs, and has the same bound for late ones. A primary that lost power is excused what no member can tell it, as before |
| `MissedTimeTest` no longer keeps a lease for the time that a poll or read stated | It follows a changed promise, and is stricter for late ends. The Java client of 0.2.0 counts no deadline from a poll. Its HTTP server does, if it cannot renew, so the old promise matters until the last one is upgraded |
| `LatentDamageTest` kills its secondaries in turn | As strict: the same assertion, on the state that its comment always named |
| `AdminCommandsTest` waits for health first | As strict |
| `StatusPageFaultTest` has a cluster for each test | The same assertions, and each test checks that the locks survive. No cluster has all three faults in a row any more |
| `CallerAttributionTest` ignores `grants.timeLeft` | As strict: the field is new, and repeats an ignored one |
| "Sole voter runs on an old store" has ten seeds | Stricter: seed 1 is among them |
| `tenure check` consults the feed before it reports two holders | As strict on one clock, and it now compares every open hold. **Weaker on several:** a server that logs a release before the holder sends it is taken for clock error, of any size. `no early expiry` is unchanged |
| `FeedMatchesLog` excuses only the floor | Stricter at level 3, because `HistoryFloorIsJustified` checks the floor. After one declaration of lost history, it accepts any raise of that partition's floor past records that every member lacks |
| `LivenessPhase` declares history lost, and accepts partitions that are complete at different times | It declares only a gap that no running node can close, after a disk fault. Both conditions are new since 0.2.0 |
| `HistoryIsKept` exempts a record that was saved as lost | The invariant is new. It tests only the first record of the range |
| Four tests of history and two of joins run only at level 2 | The managers' search and delete order exist only there, and `HistoryDeletionTest` covers level 3. A learner's progress is discarded at both levels, but that variant now runs only at level 2 |
| `RandomPauseTest` waits 3.3 s instead of 2.5 s for a failover, and 25 s instead of 15 s for the return to normal | **Weaker.** It tested a tolerance that was deleted, with adaptive timeouts off, and now tests those, whose limit of 3 s is unchanged |
| `SilenceTimeoutTest` is deleted | It was weaker until `PeerDelayTest` was added, which with `NodeClassifierTest` has its cases |
| `StarvedHostsTest` expects no handover; `RejoinTest` has half the time and default settings | Stricter |
| Five tests of `FlowControlTest` are deleted | They tested the refusal of new calls. The shedding of old calls replaces it, with tests of its own |
| Variants | None is deleted but that of a stated time left, which has a successor. Three break a second rule too, because a new rule covers the first. The fix above changed the text of "A job is not claimed after its delay", which is still caught |
| `RunPlan` turned record ages on in nine seeds of ten | That left few seeds for the default. It now does so in half |
| Two restarts in `PartitionClockRulesTest` have another lead, and block only the journal | The same final assertions, and they now assert their precondition |
| `HttpHoldTest` continues its wait with a long `wait_ms` | It no longer meets a grant that could not be renewed, which `HttpOutageTest` has |

## Two sites, shared streams and shared processes

A model that had written none of the product repeated the audit on the changes from `e9d0a023` to `9231e46e`. It made the two fixes below, which nobody else has reviewed.

The recorder now also runs two sites of four and three nodes, two nodes in a JVM, and five readers that share two streams of a gateway. A fault starts within 300 ms of each order to seal.
When a site is lost, its nodes' links are cut in turn, so the partitions' copies end at different instants. Then it loses power, stays cut off with some of the clients, or is frozen. The standby is promoted, often under a fault of its own, and the old site returns and is attached.

| Promise | Check |
| --- | --- |
| A switchover loses no write, lease, request id, TTL or cursor | All 46 checks of one site, unchanged |
| No lock has holders at both sites, and tokens rise | `site_exclusion` |
| Every lease ends before the first put. No grant precedes the holdoff's end, or any old holder's deadline | `site_holdoff` |
| The final feed has nothing after a reported position. The files of lost records have every lost change that a client saw. A site that returns from a power loss answers no call from its lost tail | `site_lost_tail` |
| A Java client does not return to an earlier term | `site_term_order` |
| No stream continues after a lost change without `CURSOR_EXPIRED`. A saved cursor expires if it has passed a lost change, and continues if it has passed no lost record | `site_cursors` |
| What is kept is a prefix of each log, with whole transactions | 44 checks of one site, after every answer that may come from a lost tail is made unknown |

The seven falsifications of the five new checks were detected. Of the older ones, only that of `claims` was repeated.

### Runs

All ran on six to eight saturated cores, with the settings above, and all but the first two with `slow_peer_delay=1s`.

| Commit | Layout and faults | Checks that held |
| --- | --- | --- |
| `a0adc234` | Switchovers with 8 faults; TLS | 46 |
| `a0adc234` | 3 forced promotions | 49 |
| `a0adc234` | Switchovers with 25 faults, and 78 overlapping | **Many failed,** because the reference reader stalled |
| `a0adc234` | 6 forced promotions, 3 of them in a switchover; a standby created under load; TLS | 48; **not `x_lock_groups`** |
| `a0adc234` | 8 nodes in 4 JVMs, `retention=60s`, overlapping faults | 46 |
| Main of that hour with the readers' fix | Switchovers with rolled-back managers, freezes and cuts; TLS | 46 |
| The same | 4 forced promotions | 49 |
| The same | Values up to 350 KB, `retention=45s`, 21 faults, mostly of disks and gateways, and 45 overlapping; 97,216 relayed frames | 46 |
| `96a1ca6b` | 15 switchovers with 16 faults, and 63 overlapping; `retention=60s` | 46 |
| `96a1ca6b` | Values up to 350 KB with kills and power losses, while the value logs deleted segments | 46 |
| **`9231e46e`** | 6 nodes, TLS, values up to 350 KB; 19 faults, and 42 overlapping; 378,059 calls | 45; 46 after a correction of the check |
| **`9231e46e`** | 5 switchovers, and 3 forced promotions with failbacks (power loss, freeze in a switchover, cut); TLS; 395,572 calls | 49 |

The first run of `9231e46e` replaced a node, wiped two, and rolled back a node and a manager. It skipped the rollback with a restart of all servers, because the cluster stayed degraded for 45 s; the run with 21 faults has it.
Two of its 19 faults starve a loop, and did nothing, because they had no CPU to use. No check bounds a stall. The longest were 20 to 25 s, after several or all servers had stopped.

No run had a delay between the sites, `--holders-stopped`, a forced recovery beside a standby, or an upgrade. The simulator's runs of two sites omit `no late expiry`; the recorder checks it.

| Finding | Outcome |
| --- | --- |
| After an outage of the active site, every open feed reader stalled without an error | [Fixed](reader_stays_on_standby_node.md) |
| A member of a lock group reported `isHeld()` up to 2 ms after the group's callback had started. It still held its lock | Fixed; `LockGroupTest` |
| A named consumer got `CURSOR_EXPIRED` for good after one of 16 promotions. Its commit was copied, and a record that it had passed in another partition was not | The manual said that consumers continue, and now states this case. No run resumed an expired one with `snapshotIfExpired()` |
| In the last 30 s of a holdoff, a Java client's puts wait behind its retried acquisitions. Partitions stalled for 26 to 29 s with `max_lease_period=25s` | A [known issue](../docs/known-issues.md) |
| `site switchover` also exits with 3 when it loses its connection, and the switchover may then complete | Only the message tells that from a cancellation. `site status` shows the outcome |
| On `9231e46e`, six claims passed over a job whose delay seemed to have ended | The check was wrong. It counted the delay from the end of a put that had timed out, and that committed 1.2 s later. The job was claimed 150 ms after the true end. For an unknown outcome it now counts from the feed's delivery. A second reader confirmed that acknowledged puts keep their bound |

### Changes to tests and checkers

| Change | Verdict |
| --- | --- |
| `WriteResultsMatchLog` accepts a repeated put | Right, and as strict otherwise. Both records must apply one intent, and the first must be lost. A forced recovery commits its whole log before the reset, so no kept record counts as lost |
| `HistoryIsKept` has no exemption for a damaged last batch | Stricter |
| `RequestsTakeEffectOnce` and `SharesFitCapacity` forget lost records at a promotion | As strict for one site. For two they still check all kept records; holders in a lost tail need the clients' view, which `site_holdoff` has |
| `SiteClientTest.findsStandbyThatOnlyTheMapLists` allows 2.5 s instead of 2 s | **A bound raised after a failure.** The test was new, and the poll that it tests starts only after 2 s, so the old bound left no time for the call |
| The harness accepts a logged exit code 3 after a failed sync | Unchanged for a process per node. **Weaker in a shared process:** one node's exit suffices, even if the syncs of several have failed |
| `StatusPageFaultTest` waits for all 48 partitions | The same assertions, on the state that they name |
| `TopologyFaults` needs three remaining hosts; the workload has two readers with gateways | As strict, and stricter |
| `AuthenticationTest`, `HostCommandsTest`, `ThreadSchedulerTest`, `AffinityPolicyTest` and two variants | They follow a new role, option or source line, and keep their cases |
| `ReserveGuard` replays missed records after a shortage of space | No effect on answers: it only selects how a spare learner catches up. Its replay reserves no space, unlike a snapshot, but is suspended again at half of the reserve. A nearly full node frees outdated replicas up to 5 minutes later, so a partition that needs its space can wait that much longer |
