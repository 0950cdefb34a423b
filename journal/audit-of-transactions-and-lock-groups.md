# The audit of transactions across partitions and lock groups

A model that had written none of the product repeated [the audit of 0.3.0](audit-of-0.3.0.md) on the changes after `974cac74`, and read their changes to tests and checkers, through `4c5abc37`.

## Promises

The black-box recorder keeps its 42 checks of [the guarantees](../docs/guarantees.md), and has four more. Its 13 new falsifications were all detected on the first run's record.

| New or changed promise | What the recorder does | In `verification/audit` |
| --- | --- | --- |
| A transaction across partitions has all of its changes once, or none, as its outcome states | Transfers random amounts between six counters, overwrites keys, and moves one key among four | `transfers` |
| An atomic read sees whole transactions, also of absent keys, and is fresh | The balances sum to 0, and exactly one of the four keys exists | `atomic_reads` |
| Transactions, gets and writes are strictly serializable | Write order, reads and real time form no cycle | The order of each account |
| A fence holds across partitions: the next holder sees the whole transaction | Transactions race with the release and the expiry of their fence | No |
| A group's locks are held until its deadline, are lost together with one callback, and end with its release | Locks join, leave and are revoked. Exclusion and early expiry use the group's deadline | `lock_groups`, `capacity` |
| A batch of renewals extends each lease that it reports, and finds each live one | The Java client's batches, and `POST /v1/lease-renewals` near the deadline | Java's, through the checks of holds |
| Record ages end leases and TTLs neither early nor late | The checks of expiry, now with default settings | As before |
| A fence check in one round trip, channels without a session, shared peer connections, late secondaries and deferred holds change no answer | All checks. Three of nine clients and a third of the HTTP calls use gateways. Sharing is forced, because this load would not start it | As before |
| A removed node's successor, and moves by bytes, lose nothing | A new fault drains and removes a node, and starts another | No |
| A raw get is linearizable, and a page of up to 10,000 keys complete | They join the registers and, in the last run, the scans | No |
| A TTL in a transaction across partitions counts from its partition's record | The checks of expiry, in the last run | No |

No run tested uneven disks, a gateway's socket threads, delays in a transaction across partitions, a backup, an upgrade, or the Python and Go clients.

## Runs

Each had five nodes, three managers, two gateways, 16 partitions and TLS, and killed and paused its clients too.

| Commit | Settings | Machine | Faults | Calls | Checks that held |
| --- | --- | --- | --- | --- | --- |
| `edd751d1` | Sharing forced, `slow_peer_delay=1s` | 18 saturated cores | 8, and 48 overlapping | 276,127 | 46 of 46 |
| `edd751d1` | The same, with values up to 350 KB | The same | 25, and 62 | 348,697 | 46 |
| `edd751d1` | `retention=40s`, large values, faults of disks and of placement | 14 cores | 8 | 461,521 | 46; `history_floor` does not apply |
| `36b32660` | Sharing forced, large values | 14 cores | 29, and 68 | 938,511 | 46 |

The last run had 18,858 transactions and 11,215 atomic reads with keys of any partitions, and 225 lost groups. No check bounds a stall: its longest was 9.1 s, after a power loss of all servers, JVM starts included. On the saturated cores it was 13.6 s.
A fault that needs three in-sync replicas is skipped after 20 s, and overlapping faults caused that: the last run skipped three, at least two of them while a node was suppressed as flapping. So only the third run replaced a node or rolled a node's disk back, without overlapping faults.
The exception for a TTL across partitions has no falsification of its own, and the 57 earlier ones were not repeated.

## Changes to tests and checkers

| Change | Verdict |
| --- | --- |
| `HistoryIsKept` excuses a log's reset at the start of a node with flipped bits | **Weaker than its cause, and repaired.** A bit in any file of the log directory excused every later such reset. It now needs a start that has lost durable records, which seed 18018664 on `974cac74` has. The remaining exemption excuses a real deletion of history without rule 4's confirmation, so that is now a [known issue](../docs/known-issues.md) |
| Below the floor, `FeedMatchesLog` ignores members that joined after the oldest epoch that any node knew | **Weaker, and still stricter than the promise,** which allows `CURSOR_EXPIRED` for every cursor below the floor. One node with an old map widens the exemption. At or above the floor it is unchanged |
| The simulated operator tries the forced recovery before it restarts a damaged primary | As strict: the precondition is unchanged, and it is closer to the runbook. As before, the fallback's restart would hide a refusal of the documented command |
| `RemoteFence` turned connection sharing off, and later left it at a threshold that its scenarios never reach | **It hid no bug.** With sharing forced, 44 of its 45 scenarios pass. In the other, the held answers also hold their sender's appends, the lock's partition gets a new primary, and the write commits after 6.7 s under a grant that is still held. `SharedConnectionGrantCheckTest` now runs the checks with sharing, and asserts that failover |
| Four scripts of `verification/known-issues` are deleted | Rightly: none shows its bug on `edd751d1`. The lock ended 1.4 s and the TTL 0.1 s after their periods, against the scripts' limit of 5 s, and the partition was not blocked. The first script waits 1 s before it asks |
| `HttpFailoverTest` sends its unsent write 1 s after the pause | **Weaker, with a changed promise:** a new caller's write in the first 500 ms of a node's silence can now have an unknown outcome. The changelog says so |
| `ChangedRowsTest` allows a batch's size to be 64 bytes too high | Slightly weaker: the size is now an estimate. It still cannot be too low |
| `ReferenceModel` accepts the withdrawal of a grant, and describes each batch of renewals as "batch" | The withdrawal needs a grant that no reply announced, so it is as strict. Half of the generated renewals became batches, whose replies went unchecked until [another review](review-of-speed-changes.md) compared each stated period with the record. A lease that a batch wrongly reports as missing is still not detected there |
| `ReferenceModel` reports a grant to a due lease only for a record | As strict: the other evaluations are trials on states that the call never saw |
| `AuditTest`'s missed fenced put moved to a fixed history | Stricter: it has two controls |
| A paused node of `HttpFailoverTest` has stopped before the request, and the test of a renewal beside a stalled check moved to `StalledCheckTest` | As strict: the same assertions, with their preconditions restored |
| `HttpOutageTest` expects the validity of the acquisition instead of 0 | It follows a changed promise, and still rejects the estimate of a poll |
| `StartDelayShedderTest` is deleted | With its mechanism. `LoopBacklogTest` tests the successor |
| `SharedLockTest` waits until the old primary knows the new epoch | As strict: the same assertions, now on the case that it names |
| Seven variants run on the shared clock, and one at level 2 | Each is still caught, and its scenario runs in both modes. With record ages nothing catches those seven, and I did not verify that the rules of the four last ones (two of joins, two of request ids) are unused there. No variant is deleted, and the other edits follow renamed code |
| `RunPlan` uses record ages in 80% of the seeds, and draws the sharing threshold | Stricter for the default. The shared clock gets fewer seeds |
| `WriteResultsMatchLog` and the history omit the keys of transactions across partitions | Those keys are new, and have `TransactionsAreSerializable`. That check and `IntentsFollowDecisions` stop for all partitions once any has lost history |
| The simulator flips no bit of a file whose rename is in progress, and counts the state as used space | A repair of the fault, and stricter |
| The runbook's drills ignore `TenureCommitsDelayed` before an incident | As strict: the alert is new, and has its own drill |
| `BusyLoopTest` and `DiskReserveTest` have shorter limits | Stricter |
| `HttpApiTest` has larger values and limits, and another invalid transaction | It follows changed limits with the same assertions |
| `GrantCheckTest`, `GatewayClientTest`, `FakeNode`, `SmallCallersTest`, `RedundancyCheckTest`, `HistoryDeletionTest`, `RowCacheTest`, `ThreadSchedulerTest`, `AdminCommandsTest`, `GatewayRulesTest`, `MonitoringTest`, the models and `tools/history` | New frames, cases and labels, or moved code, with the same assertions |
