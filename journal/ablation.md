# What each overload mechanism is worth

A temporary patch of 94e21ed switched one mechanism off at a time. Each cell is **one run** of `bench/stress` or `verification/inject-faults` on eight cores, and the two columns come from two machines.
The calm client's p99 varies by a factor of two between equal runs, so only larger differences count.

| Mechanism | Replaces | Case | With it | Without it |
| --- | --- | --- | --- | --- |
| Memory shares | The caps of `ClientGateway`, `PendingCall`, `WriteAdmission` | `unread` | No failure | The run of about 55 s had not ended after 130 s; its logs were not kept |
| Fair queue | `CallScheduler` | `greedy-gets` | Calm p99 11.5 ms | 16.5 ms |
| Commit window | `CommitBacklog` | `greedy-puts` | 14.2 ms | 9.0 ms |
| Loop slices | `SendPacer`, the pacing of `ParkedCalls` and `RouteWatches` | `greedy-gets` | 11.5 ms | 6.4 ms |
| Client window | `RecoveryBudget`, `RequestPacer`, `StallThreshold` | `greedy-puts` | 14.2 ms | 33.5 ms |
| Disk bucket | `RateLimiter` | `catch-up-1` | p99 22 ms; caught up in 3 s | 25 ms; 1 s |
| Silence | `Timeouts`, `NodePeaks` | `random-pauses` | 1,366 failovers, 20,201 failed calls | 7,509 failovers, 71,412 failed calls, 7 lost leases |
| Slowness | `SlowDiskDetector` | [A slow link](health.md) | Evicted, and its primaries move | It keeps everything |
| Penalty | Three backoffs | [A stuttering node](health.md) | 36 joins | 126 joins |

So the fair queue, the commit window, the slices and the bucket show no gain in these cases. Four greedy clients are probably held back by their windows alone; `flood`, `large-puts` and `catch-up-60` would test more.
The client's retry tokens were not switched off. [Thread scheduling](thread-scheduling.md) compares `CpuReservation` with its replacement, and finds no difference beyond the noise.

## A second ablation

Temporary switches at e8bd206a, **one run each**. The `greedy-puts` runs had a quiet host and their data in memory. During the `greedy-gets` runs the host withheld about a quarter of the CPU time,
and each ran beside its own control.

| Switched off | Case | Calm p99 with it, ms | Without it |
| --- | --- | --- | --- |
| The commit window's delay limit | `greedy-puts` | 44 | 99, with 35% more puts |
| The client window's decrease | `greedy-puts` | 44 | 35, with 21% more puts |
| `ThreadScheduler`, which replaced `CpuReservation` | `greedy-puts` | 44 | 53, with 11% fewer puts |
| The same | `greedy-gets` | 39 | 41 |
| The fair queue's turns | `greedy-gets` | 36 | 32 |
| Slices of 1 ms, for 100 ms | `greedy-gets` | 34 | 41 |

Only the commit window shows a gain beyond the noise. The client window contradicts its first result; it is kept because it bounds a node's queues under an open loop, which this case does not have.

## Constants

The named numeric constants of the classes that implement each part. The aim of a third was missed: memory and responses had no bound before, and bounding them took what health and the client saved.

| Part | 0.1.0 | 769bbec |
| --- | --- | --- |
| Memory, calls and the loop | 16 | 31 |
| Commit queue | 4 | 8 |
| Disk | 2 | 2 |
| Threads | 8 | 8 |
| Silence, slowness and penalty | 40 | 28 |
| Client | 35 | 21 |
| Total | 105 | 98 |

Since then the backlog's stall threshold, the credit's grace period and the CoDel interval were deleted, and the burst size was added, which leaves 96.
