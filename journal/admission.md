# Admission

[Overload](../docs/overload.md) has the rules, and [ablation](ablation.md) what each is worth.

## Problem

[Release 0.1.0](overload.md) had a cap for each incident. A cap refused whoever came next, and none counted responses. On eight cores, one run each, a calm client lost
60 leases of 1 s beside `large-gets`, 43 beside `large-puts` and 88 beside `flood`. The first and the last also caused failovers.

## Decisions

The alternatives were compared by reasoning, and not built.

| Decision | Instead of | Reason |
| --- | --- | --- |
| Buffers and retained state have separate pools | One pool | Held locks would leave reads without memory |
| Shares shrink with the square of the free space | Fixed max-min shares | Charged memory cannot be taken back, so room must remain for a late, small caller |
| A read waits until its response fits | Refusal | Its size is known only after evaluation, and a retry would cost as much again |
| Every call passes through its queue | A direct path when idle | Overload then runs code that is already compiled |
| The excess waits in the client, behind a byte window | Refusing it | A refusal costs the node a frame in each direction |
| The commit window follows the commit delay | The commit rate | A lower limit lowered the rate, which lowered the limit |

## What the first version missed

`bench/stress` on eight cores, one run each unless stated.

| Case | Symptom | Cause and change | Afterwards |
| --- | --- | --- | --- |
| `small-heap` | Nodes with 256 MiB ran out of memory, in two of two runs | The guess was the row loader, whose four threads could each hold 64 values of 1 MiB. A heap dump showed 16 MiB in lists of loaded values, and 64 MiB in the archiver's copy of a journal segment. Loads now end after 512 KiB, and a segment takes a sixteenth of the heap. The two were measured together | No exit in four runs |
| `large-puts` | 436 calls of the calm client failed | Any write fits into an empty window, so no limit slowed 1 MiB puts until the backlog closed the window for all. They are now paced | No failure, but the calm client's longest call took 2 s. The next row's change may explain this by itself; the pacing's gain is shown only in the simulator |
| `random-pauses` | 20,201 calls failed; in 0.1.0, none | A stall shrinks the window, and the client refused new calls after 1 s behind it. Stalls no longer count | 3,920 and 0 failed in two runs. Put p50 rose from 0.3 s to 5.1 and 0.9 s |

Also tried on `random-pauses`: keeping a caller's window while nothing commits. Two runs had 0 and 7,531 failures and a put p50 of 0.6 s, so it was dropped.

## Stalls

A failover or pause looks like overload to every mechanism that watches a delay. Both windows shrank during it, and the catch-up then took many round trips.

| Change | Reason |
| --- | --- |
| A caller's window shrinks only while all callers together have queued over 4 MiB | A smaller queue costs nothing worth saving |
| The commit limit rises to 4 MiB while commits are prompt, also when unused | The held writes then commit in one batch |
| `call_queue` compares with the caller's largest window. The grace period and the CoDel interval are gone | With only the first two changes, one of three runs of `random-pauses` refused 2,228 calls of clients that kept to their credit |

With the first two, alternated with 0.1.0 at 35,000 operations/s, a killed primary stalled calls for 196, 151 and 127 ms, against 149, 120 and 154.

## The commit window beside greedy puts

`greedy-puts` on ten cores with the data in memory, two clusters side by side, **one run each**. The calm p99 was 2.5 to 4 ms.

| Variant | Calm client's p99, ms | Greedy puts/s |
| --- | --- | --- |
| Floor 256 KiB, target 5 ms | 44 | 217,000 |
| Floor 32 KiB, target 1 ms | 23 | 177,000 |
| Loop slices of 250 µs | 42 | 218,000 |
| No limit but that of the backlog | 99 | 292,000 |

The disk is not the cause, and no variant comes near three times the calm value. The tight window was not kept: it costs a fifth of the peak and still misses by a factor of three.
Meeting the target probably needs idle CPU while a calm caller is present, which no mechanism here provides.

The pacing of large writes stays. Without it, the ceiling would have to hold back every write that exceeds it, and small writers that keep the backlog high would starve one calm writer of large values.

## Large values in a merged scan

A scan needs each partition's first key before it can return a row, and read that row's value too. With 64 partitions and values of 1 MiB, 128 concurrent scans
completed 3 a second, which is the disk bucket's rate. A scan of several partitions now ends each page before a value of over 64 KiB and names its key, and the client fetches it at its turn.
The first version still returned the first partition's value. That filled the response, the client asked again from the next partition, and nothing was gained.

## Values that wait for callbacks

9,600 gets of 1 MiB in flight exhausted a client's heap of 3 GiB. A get's size is unknown when it is admitted, and a client that stopped reading would delay its renewals.
So values above an eighth of the heap are dropped, and the gets are retried like those that a node refuses for memory. All 9,600 then completed in 21 s on two cores, in one run.

## Open

- Three nodes on one disk are limited by it under `large-puts`. Nothing reserves disk time for the journal's syncs.
- One of three runs of `greedy-puts` had 43 evictions. Its logs were not kept.
- A scan over 2 million expired keys waits for their expiry, which took 28 s and over 30 s in two runs. The guess was that each turn stepped over the deletions of the earlier ones, which b5fee2fb ends.
  **No gain is shown:** on eight cores of a busy machine the scan took 9.0 s before it, and 10.1 and 7.7 s after. The expiries reached the feed after 13 to 16 s.
