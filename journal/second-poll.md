# A second poll, for peers only

## Problem

An iteration read all sockets, evaluated the new calls and then wrote. A frame that arrived just after the poll waited for the rest of that iteration and for all of the next.
A get passes a loop three times, a put four times and a remote fenced put six times, so their medians were five to ten iterations. The CPU profile is flat, and no change in sight shortens an iteration by a quarter.

## Model

A discrete-event model of three loops with the profile's costs ranked the orders. P reads all sockets and p only the peers'; S takes the journal's result and W wakes it; E evaluates; B is the secondaries' apply and the timers;
F writes to peers and C to clients. Cells are p50 / p99 in ms at 40,000 operations/s per core, with the [collector's stalls](loop-tail.md).

| Order | Iteration, µs | Get | Put | Remote fenced put |
| --- | --- | --- | --- | --- |
| PSWEBFC, as it was | 825 | 3.2 / 6.8 | 4.3 / 8.9 | 6.2 / 13.2 |
| PSWEB PSWE FC: everything twice | 976 | 2.7 / 7.4 | 3.8 / 9.1 | 5.6 / 13.1 |
| PSWEB PSW FC: clients are read, but not evaluated | 980 | 2.9 / 6.5 | 4.0 / 8.5 | 5.5 / 11.6 |
| **PSWEB pSW FC** | 894 | 2.5 / 5.9 | 3.6 / 7.8 | 4.8 / 10.4 |
| PSWEFB pSW FC: peers are written twice | 1,150 | 2.7 / 6.0 | 3.8 / 7.5 | 5.3 / 10.5 |

A peer writes once per iteration, so a second poll of the peers adds no read. One of the clients does, and puts its work between the peers' frames and the writes.

## Design

`FilteringIoHandler` drops the events of other sockets during the second poll, and level-triggered epoll reports them again. The poll runs only on servers, and only if the iteration's tasks took 40 µs, so one call at a time does not pay for it.
It also takes the workers' results, unless the loop has queued a continuation of its own, which would be another slice of evaluation.

## Measurement

Slots of 2 s could not separate the variants on any machine that was available. The commit "Alternate variants of the loop every 134 ms", which the next one reverts, switches all nodes at once by the machine's clock, and has the model too.
Cells are the median slot's p50 / p90 in ms.

| Run | Variant | Get | Put | Remote fenced put | Iteration, µs |
| --- | --- | --- | --- | --- | --- |
| 35,000 per core, 10 GB, alone, but the host took 0.16 CPUs. 96 slots each | One poll | 3.64 / 5.8 | 4.75 / 7.5 | 6.66 / 9.9 | 551 |
| | Second poll, which also wakes the journal | 3.18 / 5.7 | 4.46 / 7.3 | 5.57 / 8.9 | 603 |
| | **Second poll** | 3.07 / 5.4 | 4.40 / 7.0 | 5.65 / 8.7 | 595 |
| | The second row, paced at 450 µs instead of 250 | 3.40 / 5.7 | 4.66 / 7.7 | 5.76 / 9.0 | 722 |
| | The second row, without [the three smaller changes](loop-tail.md) | 3.14 / 5.3 | 4.25 / 6.9 | 5.50 / 8.5 | 630 |
| 25,000, 1 GB, shared machine. 102 slots each | One poll | 1.82 / 2.9 | 2.52 / 3.8 | 3.40 / 4.8 | 327 |
| | Second poll, which also wakes the journal | 1.71 / 2.7 | 2.54 / 3.8 | 3.23 / 4.6 | 357 |
| | Only the second poll wakes the journal | 1.68 / 2.7 | 2.68 / 4.4 | 3.42 / 5.1 | 351 |
| | The second row, without the three smaller changes | 1.72 / 2.9 | 2.52 / 4.0 | 3.26 / 4.6 | 359 |

- **At 35,000 the median of a get and of a remote fenced put fell by 15%, and a put's by 7%.** Compared within each round of slots, it is 10%, 8% and none. The model had promised 22%, 23% and 16%.
- The reused arrays, the shared clock reading and the prefetcher together saved about 1% of the loop's time per call, and no latency that these runs can show. Slots cannot show the rarer collections.
- A longer period gains nothing, so it stays at 250 µs.
- A third, noisier run at 27,500 had the worst medians with a second poll of all sockets (a get's 3.7 ms against 3.0), and no gain from evaluation slices of 300 µs.
- **The run at 35,000 missed the limits.** It served every call, but its p99s were 55 to 77 ms. Of its 46 slow seconds, the host or a late generator explains 20.

## Other workloads

These ran once at 14bb0e1d on 14 CPUs of a machine whose load average was near 200, so they show failures and little else.

| Workload | Result |
| --- | --- |
| One put at a time, median in ms | 2.14, between e9d0a023's 2.18 and 2.11 |
| `bench/stress greedy-gets large-gets` | The calm client's p99 rose 1.5 and 2.3 times. `greedy-puts` did not end within the run's time |
| `bench/cliffs --duration 12 value-16B` | A capacity of 161,000 per second, and no failure at 80% of it |

## What is left

A call costs the loop about 11.3 µs at 35,000 per core, without its writes, against a budget of 12.5 µs with them at 40,000. So 40,000 is served, but not inside the limits. The largest terms that no local change removes:

| Term | Share of the loop | What would remove it |
| --- | --- | --- |
| Writing, reading and TLS for about four sockets per iteration | 23 to 35% | Nothing on two CPUs, because the second is as busy |
| Appends and acknowledgements, one per partition and iteration | About 20%, estimated | One frame and one clock sample per peer. With large batches a put costs the loops about half as much |
| Misses of the row cache | 7% | A larger cache, which makes collections more frequent |

In sustained overload the gets still take all of the delay. Serving the read and write queues by age would cut their wait to about a third, by calculation, and give the writes the same wait. It was not built, because it changes no result inside the limits.
