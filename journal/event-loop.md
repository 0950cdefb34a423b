# The event loop: profile, tail and limit

## Problem

The main number was about 17,500 operations/s per core, against a target of 25,000 and then 40,000. Two questions were open: what the loop's time goes to, and what the slowest 1% of the calls waits for.

## Method

- **The feed readers of `bench/capacity` run in their own process.** In the load's process they shared event loops with the measured clients, which added 3 to 8 ms to the p99. That is no gain of the servers, so `--tenure` measures an older commit in the same way.
- **`--stalls` traces the scheduler, the polls and the syncs with perf,** and names the cause of every wait over 2 ms. Its analysis takes about as long as the trace.
- **Variants alternate every 2 s, in random order, within one run** (commit EXPERIMENT, which the next one reverts). A variant has 12 to 20 s per run.
- "Shared machine" means 14 reserved CPUs of a busy machine, with its caches and its disk. Medians and CPU times repeat there within about 5%, and p99s do not. Shares of time are summed over the three nodes.

Two runs on an otherwise idle machine gave nothing. In one the host took 4.4 CPUs, and a switch that moved the code cache to huge pages and back stalled the nodes by itself. In the other a timeout ended the trace's analysis.

## The suspected regression

The put p99 at 17,500 per core had seemed to rise from 81454e76 to 974cac74. The suspects were the cap of nice 5, the heartbeat thread and admission by time. Both ran side by side on one machine and one disk, with 10 GB, traced, once for 30 s per rate:

| | 81454e76 | 974cac74 |
| --- | --- | --- |
| 17,500: put p50 / p99, ms; CPU per operation, µs | 4.5 / 26; 43.9 | 3.8 / 18; 46.0 |
| Time in stalls over 2 ms: the loop runs; it is queued | 10.5%; 4.3% | 5.1%; 2.6% |
| A sync takes long; the journal's thread is queued | 5.8%; 4.3% | 3.2%; 4.4% |
| 30,000: put p50 / p99, ms; CPU per operation, µs | 12.1 / 39; 26.1 | 10.5 / 41; 27.3 |

**The regression did not reproduce,** and no stall of 974cac74 was behind the heartbeat thread. At 30,000 the busiest loop was saturated in both, while the second CPU had a third to spare.

## The tail

| Stall | Cause | Change | Share of the time, before and after |
| --- | --- | --- | --- |
| The journal is queued behind the feed's sockets | It wakes three times per sync, exceeds its share, and then waits for the next scheduler tick | A yield point before each socket write. The thread has a slice of 400 µs, because a yield forfeits the rest of one | 3.9% to under 0.2% |
| The journal is queued behind the compiler | The same, behind a thread that cannot yield | Nice −15 for the journal where the process may ask for it (measured with −20) | 2.0% to 0.5%; its total wait 1.5 to 0.6 µs per operation |
| The pinned loop is queued behind a compiler, for up to 22 ms | It is the *manager's* compiler, on the same two CPUs | Managers have 40 times higher thresholds for C2 | 1.0 to 4.7%, then 0 to 0.8%, in two separate runs |
| Long iterations | Their samples differ from those of short ones by no function. They are backlogs after other stalls | | 1 to 3% at 20,000 |
| **Long syncs** | Three nodes share a disk that serves one request at a time | None | **4 to 8%, and 1 to 4% over 5 ms,** on the shared machine |

- A wrong guess: that `AffinityPolicy` let the node's own compiler onto the loop's CPU. The trace now marks other processes' threads.
- A thread that wakes every 500 µs, so that the scheduler decides more often, needs no privilege. It left 1.4% behind the compiler and cost 1.1 µs per operation, so it was dropped.
- A raised priority for the *loop* would bring the [priority inversion](thread-scheduling.md#priority-inversion) back wherever nodes share CPUs. The journal's thread mostly waits for the disk.
- A stall of 100 ms deoptimized about 40 methods on its recovery paths, which lengthens it.

## The order of an iteration

Put p50 in ms on the shared machine, one run per row.

| Connections between two nodes | Peers are written twice | Once | Twice, and replies before evaluation | Once, and replies before evaluation |
| --- | --- | --- | --- | --- |
| Two, at 22,000 per core | 3.50 | | | 4.42 |
| One, at 20,000; the loops' µs per operation | 2.78; 21.9 | 2.61; 21.3 | 2.58; 22.0 | 2.74; 21.1 |

- With two connections the second flush had never been a second write, so omitting it only delayed the acknowledgements.
- Writing replies early gains what it takes from the peers' frames. It was not adopted, and neither was taking the workers' results again before the flush (2.83 ms).
- A second write per peer costs about 25 µs, which lengthens a busy loop's iteration by three times that. So peers are answered early only while evaluation takes over 150 µs.
FLUSH_RESULT

## Low rates per node

Six nodes in pairs on four CPUs, at Vorhaven's 2,400 calls/s per node, without TLS, on an idle machine. One run.

| Variant | CPU per operation, µs: total, loops, journals | Wake-ups of loops per operation | Loops' wait for a CPU, µs per operation | Get p50 / p99, ms | Remote fenced put |
| --- | --- | --- | --- | --- | --- |
| Unpaced; loops pinned for 60% of the time | 296, 197, 62 | 2.0 | 30 | 0.5 / 2.8 | 1.5 / 5.0 |
| Never pinned | 303, 203, 63 | 2.1 | 28 | 0.5 / 3.0 | 1.5 / 4.8 |
| A period of 1 ms | 163, 97, 35 | 0.7 | 16 | 2.5 / 4.0 | 5.3 / 7.6 |

- **`AffinityPolicy` does not cause the fleet's waits for a CPU.** This machine has no network tunnel, so that remains a suspect.
- Pacing nearly halves the CPU and quintuples a get's median, so it pays only where CPUs are short. The period is therefore five times the loop's mean wait in the run queue, from 400 µs to 2 ms. On the idle machine that wait was 15 µs.
- On a saturated machine the loops batch by themselves. With 17 nodes on 14 CPUs, no period up to 2 ms lowered the 160 µs per operation, but 2 ms took a put's p50 from 27 to 16 ms.
- Calls through a gateway had never counted toward the rate, so a node behind gateways was never paced.
- The thread that schedules the others took 4% as much CPU as the loop on 40 nodes. It now reads a thread's name only at its start, and its times only where threads can be confined.
PACING_RESULT

## Profile and roofline

PROFILE_RESULT
