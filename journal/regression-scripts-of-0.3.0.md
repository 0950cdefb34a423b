# The regression scripts on 0.3.0

Model testers had written a script on real processes for each bug that they found. A model ran them again on fb489efd, unchanged, three to eight at a time on 14 shared cores.
Of the earlier bugs' scripts, 33 ran on 0b250b40, which lacks only a fix of HTTP batch writes. The load average was mostly between 100 and 550, so no run says anything about latency.

| Bugs | Scripts | Passed | Failed | Not run |
| --- | --- | --- | --- | --- |
| Of 0.2.0: lost data and wrong answers | 16 | 14 | 2 | 0 |
| Of 0.2.0: overload and health | 3 | 2 | 0 | 1 |
| Of 0.2.0: disk space and placement | 6 | 6 | 0 | 0 |
| Of 0.2.0: others | 8 | 8 | 0 | 0 |
| Fixed before 0.2.0 | 146 | 111 | 8 | 27 |

The table counts first runs. No failure showed lost data or a wrong answer, and **one showed a crash**.
`saturated_cluster_evicts_healthy_replicas` needs a CPU to itself, and none was idle. Time ran out for 24 scripts of slow links, HTTP clients, certificates and memory guards. Three more ran only in the adapted form below.

## Locks with long names exhausted the heap

In `locks_through_several_primaries_exhaust_secondary`, nodes with heaps of 256 MiB exited with `OutOfMemoryError` after about 32,600 locks with names of 1,000 bytes in one partition.
That happened in one run each on 0b250b40 and 9adb162a, and to all three replicas in a run on fb489efd with a GC log. Release 0.2.0 granted 52,400 locks and then refused.

**Cause.** Commit 7796a15d raised the number of changed lease rows at which a partition is written from 8,192 to 32,768. Only that count limited the batch, which has two copies of each name: 66 MB.
It undid the margin of [an earlier fix](learner_still_exhausts_small_heap.md), whose test checks only the batches that are queued.

**Fix.** `ChangedRows` sums its rows' stored sizes, and `StoreWriter` applies the 8 MiB that already limit changed keys. Rows of under 256 bytes reach the count first, as before.
A return to 8,192 rows would again store a large partition's leases at every round of renewals. The cost of the sum was not measured.

**Test.** `LockBatchSizeTest` fails without the fix. With it, the script's first run timed out in its setup, during the stall below. Its second granted 52,400 locks and passed.

## The other failures

| Script | Cause | Further run |
| --- | --- | --- |
| `snapshot_if_expired_misses_removals` | A [documented limit](../docs/limits.md) | None |
| `delayed_http_attempt_applies_twice`, `repeated_lock_wait_changes_result`, `frozen_gateway_applies_write_twice` | An idempotency key without a date now gets 400 | Each passes with `Tenure-First-Attempt-Ms` |
| `damage_restart_forgets_moved_manager` | A damaged value costs one replica, so the node does not start empty | Passes with [damaged journal records](replaced_scripts.md) |
| `host_run_exits_on_missing_volume` | It kills one node's process, which now runs both nodes of the host | Passes with `process_per_node: true` |
| `full_disk_exhausts_heap`, `history_not_copied_back_above_reserve`, `full_state_volume_is_not_detected` | The machine was short of memory and stalled for over two minutes, at a load average of 1,300. In the first two, `status` or the setup timed out. In the third, a step of 40 s took 149 s | Each passed its one further run, unchanged |

The adapted copies keep their originals' limits and assertions, and are not in the repository. Four more passed:
`consumer_reset_ignores_idempotency_key` and `proxy_json_error_hides_applied_write` with the date, `haproxy_keeps_exited_waiter` with the release secret, and `refused_application_cursor_breaks_monitoring`, whose original passed too, with a scrape of every node.

Eleven scripts had a trial on 861793bb, on three busy cores. Eight passed, and `snapshot_if_expired_misses_removals` failed as above.
`assumptions_failed_stat_overwrites_journal` kept every key, but was not healthy within its 20 s; a second trial, for its logs, took 19 s.
`paused_joining_replica_extends_lock` never got its paused learner to join, which [the join rule](partition-clock.md) makes rare. On fb489efd it joined in one attempt of three, and the lock ended 0.07 s after its period.

## Upgrades and first steps

`verification/check-upgrade` passed from 81ef636, 6fa1a076 and 9adb162a. The first run from 6fa1a076 spanned the stall, and an outer timeout of 400 s ended it after its restore; the second took 144 s.
On a fresh clone, `./tenure demo` passed, and `./tenure dev` gave the documented result for each command of [a local cluster](../docs/getting-started.md#a-local-cluster).
