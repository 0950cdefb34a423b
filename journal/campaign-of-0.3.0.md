# The campaign of 0.3.0

The aim was 74,000 new seeds, which is the condition for making [record ages](record-ages.md) the default. A seed takes about a second of CPU, and the machine was shared with builds and tests, so only 27,000 ran.

| Commit | First seed | Seeds, at least | Failed | Record ages in |
| --- | --- | --- | --- | --- |
| 7ba60ccc | 17,000,000 | 13,000 | 9 | Nine seeds of ten |
| 66420bdc | 17,100,000 | 5,000 | 0 | The same |
| 89a0711b | 17,200,000 | 9,000 | 3 | Half |

| Seeds | Cause | State |
| --- | --- | --- |
| 17002414, 17003547, 17007077, 17007088, 17012006 | A replica with lost records dropped its valid history at a snapshot | Fixed |
| 17002388, 17006215 | The new liveness check required all partitions to be complete at one instant | The check is corrected |
| 17011242 | A partition waited for its dead nodes after a forced recovery | Fixed |
| 17013662 | The reference log after a forced recovery | The check is corrected |
| 17205423 | A new watch's expiry was judged by the previous watch | The check is corrected, without a second reader |
| 17201565 | Two nodes trimmed a record 0.1 s before its `retention`, probably because its primary had been frozen | Open |
| 17206200 | A cursor below the floor expired while a replica with older history joined. The check seems too strict, and is unchanged | Open |

No failure concerned the end of a lease or TTL.

## Two tests of the HTTP API

| Test | Why it failed | Change |
| --- | --- | --- |
| `MonitoringTest.refusesExpiredCursor` | It relied on the expiry of 15 idle partitions, which was the [wrong answer](../docs/history.md#records-without-changes) that had just been fixed | It requires status 410 for the partition that has a change, and `cursor_expired` for the whole cursor |
| `HttpApiTest.stalledUploadsExhaustTheBudgetWithoutBlockingRenewals` | By reading: it exceeded the budget by one byte, so a poll's response could make the server refuse the last upload, which freed 4 MiB | Uploads that are never refused pass the limit. The assertions are the same |

## With the standby, the relay and shared processes

| Commit | Seeds | Failures |
| --- | --- | --- |
| 5b36aef0 | 4,000 from 20,000,000 | None |
| 99324da2 | 1,000 from 20,200,000 | None |
| 6ab5ac53 | 10,000 from 20,300,000 | 20305401 ran out of real time. Its replay kept committing up to second 289, ever more slowly: the simulated disks had 16,000 files, and sum their sizes at each measurement. Why the archives had so many files is not established |
| The product code of 9231e46e, `--sites` | 1,500 from 20,400,000 | 20400676: with values of 1 MiB and a retention of 3 s, the active site's wiped replica had not rejoined after 180 s. The manager changed its learners every 5 s, as in 15513724 |

## The final commits

The aim was 100,000 seeds on the last commit, which takes about 70 minutes of all 32 cores. Builds and tests left far less, and one campaign was killed when the machine ran out of memory.

| Commit | Seeds, at least | Failures |
| --- | --- | --- |
| Eleven commits from 03fb10ef to 5bde9fa0 | 1,500 each, from 22,001,000 | None |
| fb489efd | 1,000 from 23,000,000 | None |
| fb489efd, `--sites` | About 650 from 24,000,000 | 15, by [two wrong checks](review-of-two-site-checks.md) |
| 972b96f2 | 12,000 from 25,000,000 | 25000774, which is open |
| 972b96f2, `--sites` | 600 from 26,000,000 | None |

**25000774 is a wrong answer.** With `read_lease=500ms`, the primary is frozen for 456 ms and replaced, while one client is cut off with it but keeps running. 371 ms after it resumes, it answers that client's atomic read of two of its keys with values that its successor had replaced 333 ms earlier.
The documents admit a stale read only if the caller freezes too. I first suspected that the read lacked the caller's clock range, which was wrong: the frames show one.
That range puts the call's start inside the freeze, while the read lease was still valid. The read found two intents, and the primary answered directly after its queries of their home returned, at 5.633 s, with no pong from node-4.
So the likely cause is that the home had decided an intent before the read, and forgot the decision once the successor had resolved it. The old primary then took the intent for aborted, and its lease covered only the read's start, not that later answer.
The fix to try is to confirm every reply that has waited for a query, whatever the lease. It is untried, and the cause is inferred from the trace.

`saturated_cluster_evicts_healthy_replicas` passed its one complete run on 972b96f2. An earlier start reached my timeout of 200 s without a verdict.

## Earlier campaigns

Commit `41fb9cff` ran 74,000 new seeds between 15,500,000 and 15,575,999. **Five failed.** 15513724 showed [a long copy that was taken for a stall](long-copies.md). In 15550586, `TrafficIsBounded` counted an hour of idle feed frames that a paused gateway read at once. 15526874 and 15537415 showed bugs that `JoinClockTest` covers, and 15575668 a mistake of the reference log.

Commit `320e132e` ran 20,000 new seeds, from 15,000,000 on. **Two failed,** both in the liveness check: 15003187 by [a mistake of the simulated operator](promotion_waits_for_node_with_lost_store.md), and
15018684 by [a bug of the managers](managers_elect_no_leader_after_wipe.md).

## A variant that a fix had masked

After a lost lock group began to report its members as not held at once, the variant in which they keep renewing passed its scenario, which then released the group. A new scenario releases nothing, and requires that the server frees the locks.
