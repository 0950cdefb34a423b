# The audit of read locks, batches and the reworked data path

A model that had written none of the product repeated [the audit of 0.3.0](audit-of-0.3.0.md) on `fb489efd`, and read the changes since `9adb162a`.

## Promises

[The guarantees](../docs/guarantees.md) are unchanged. The manual adds these:

| Promise | Check |
| --- | --- |
| An atomic read that includes a key with a lease sees one instant | Half of the audit's atomic reads now include such a key, which is rewritten and expires. Its absence is not checked |
| Each key of an HTTP batch is linearizable, and a retry applies each put once | A batch is recorded as one call for each key. Deletes are not sent |
| A holdoff ends no earlier than `max_lease_period` after the confirmation | The recorder of promotions, below |
| A revocation reaches the other site; history at level 2 survives a damaged batch; a long copy finishes; a client leaves a slow gateway or starts during an outage | Not recorded. The first four were read |

## Runs

All had TLS, and shared 16 cores with builds and a seed campaign, at load averages of 30 to over 500. So they show answers, and no latency or availability.
[Fault testing](../docs/fault-testing.md#results) has the counts.

- **Two starts ended before any call or fault.** `tenure bench` got no answer to its handshakes, and `tenure init` timed out, with 1 GB of memory free and a run queue of 300. The next run of `all-faults.yaml` kept that seed.
- **That run is thin.** Its load generator was up to 108 s late before the first fault, 541,722 of its requests failed, and 567 leases were lost. It had ended before the last 13 of the 23 faults, which only the audit's recorder saw. `tenure check` had 13 calls for strict serializability.
  A further run of two minutes, without gateways and on a calmer machine, had 5,184. Neither completed a round of the 37 faults.
- **Overlapping faults** used the Porcupine recorder of 0.2.0, with every idempotency key dated. The 13 later checks of that recorder, and those of two sites, were not kept. It skipped the four faults that wipe or roll back a disk, because no full health was reached. All 39 falsifications were detected.
- **Two sites** had four and three nodes. `verification/audit` ran through the switchovers, beside two streams of kills and pauses.
  A small HTTP recorder ran through the promotions, each after a pause of the standby and a kill of the active site. It checks that each writer keeps a prefix, rising versions and tokens, exclusion, the holdoff, and the sum of transfers. Its checks were not falsified, and it reads no feed.

Two messages mislead. `tenure init` calls itself safe to repeat after a timeout, and the repetition exits with 1 if the first had succeeded. On a machine with only a loopback interface, each command prints a warning of Netty about its MAC address.

## Changes to the product

These verdicts come from reading. None found lost data or a wrong answer.

| Commit | Verdict |
| --- | --- |
| `096491dd`, read locks | Right. The comparison still decides. A lock starts with the partition's last removal, so a duplicate or a failover hides none |
| `948bb386`, history at level 2 | Right. The ends of epochs stay out of snapshots and digests, and a rebase clears them. An ignored timestamp only lengthens retention |
| `92034dd7`, holdoff and revocations | Right. An acquisition that may have taken effect still ends as unknown. Only a stored list withdraws a revocation |
| `51ebfd56`, learners | It changes no rule of a join. Progress needs a new best value, so a stuck learner is still replaced |
| `a57a7530`, `43d87d8b`, gateways | Right. A map's version only rises, also across sites, which the route log needs |
| `b3f90ee9`, votes | Safe: it drops only pre-vote messages, for 150 ms once per term. The reading missed its cost: two of 100 seeds of `RaftFaultSimulationTest` had no leader for 30 s |
| `d9f8422f`, `2454fa09`, `f7a9bee7`, `387d9813`, the data path | Right. No view of a row outlives its evaluation, and only whole immutable frames reach the cache of direct buffers. No run had the 1,024 logs that delay an apply |
| `fdcfb9a2`, the byte limit of changed locks | Right: it only writes a batch earlier. It follows the audited commit |

The review of `BatchWrite` missed that a reused idempotency key with its keys in another order was applied. `fb489efd` fixes that.

## Changes to tests and checkers

| Change | Verdict |
| --- | --- |
| `6a6df99b`: invariants within each site, and every node of a process must exit | Stricter. Its two exceptions in `ConfigurationsFollowRules` apply only to a pair, where that check did not run |
| `dispatchers: 4` in `contended.yaml` | Stricter: it adds calls and removes none |
| `LostLastBatchTest`, `RunPlan` and the variants | Moved code, new activities and more variants |
| `IterationPacerTest` expects longer periods | It follows changed behaviour, and a new case keeps the old period at a high rate |
| `PartialPowerLossTest`, `Level2JoinRulesTest` | As strict: the same assertions, after their preconditions |
| `StalledFeedReaderTest` in `13ee36d9` | **Weaker:** it had fewer readers after a failure. Its 64 readers and its bound are restored, with a change of the product (`b5a35188`) that this audit did not cover |
| `HistoryIsKept` in `b5a55702` | A new exemption, limited to records that a forced promotion has lost. It tests that the first of them was saved, as the older one does |
