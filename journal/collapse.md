# A disturbance that outlives its cause

With 150 nodes, release 0.1.0 was still losing leases 80 s after a power loss. The simulator has no costs for CPU and packets, so this was tried on real processes:
six nodes on six cores and the generator on two. All servers are killed at second 0, and started a second later.

```sh
bench/recovery outage --partitions 1024 --scale 0.1 --warmup 25 --duration 55 --bench '--clients 600 --ramp-up 12s'
```

| One run each, 35,000 operations/s offered | 0.1.0 | 769bbec |
| --- | --- | --- |
| p99 before the fault, ms | 823 | 614 |
| Operations/s in seconds 20 to 40 | 15,600 | 28,200 |
| Failed calls | 217,641 | 36,358 |
| Lost leases | 1,472 | 1,531 |
| Of those, in seconds 50 to 55 | 28 | 72 |

The old code's goodput collapses and the new code's does not, but **neither had recovered after 55 s.** The machine was saturated before the fault; whether by the servers or the generator was not determined.
With four clients, 164 partitions and half the rate, 94e21ed failed no call after second 15.

## Cold nodes under the full load

Started cold under 150,000 operations/s in the production shape, the cluster completed 23,000 to 36,000 a second and lost 5,000 to 26,000 leases, in five of five runs.
The guesses were a full commit window and the compiler. A log of each second on a busy machine showed neither: the window was full in few ticks, and the event loops were
**25 to 40% busy**. The generator was up to 800 ms late. The collapse was in the client.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each tick of 100 ms examined every incomplete call four times, and a client had up to 65,536 | 40% of the client loops' samples | One pass, which skips the calls that only wait for their turn: 10% |
| A gap of 250 ms between two sent calls suspended refusals. The client's own collector caused such gaps, so the backlog grew, and with it the gaps | 995 allocation stalls in 24 s | The backlog's delay is read from a clock that runs only while calls are sent |
| At five times the capacity, a limit of 1 s on the oldest call admits 5 s of work | Writes took up to 9 s | After a refusal the limit is 250 ms |
| A node raised a window only if it held half of it at once. Calls in the network and answered gets do not count, so it could stay at 16 KiB | By reading: 60 calls per 20 ms on 12 links are 36,000 a second | It also rises once half of it has been answered |
| Writes that waited for the commit window halved the window of the same client's gets | By reading | Reads and writes have a window each |

The first local run had all but the third change, and was no better: 48,000 operations/s against 65,000, on a busier machine. With the third and a generator heap of 14 GiB it
had 85,000 and saturated loops. So the changes' separate gains are not known. [The results](earlier-figures.md#overload) have all of them, and the generator's default heap.

What remains is the cold capacity, about 80,000 operations/s for 5 s and 127,000 for the next 5. The compiler takes 7 to 8 µs per operation over the first 40 s. The outage above was not run again.

The lower limit has a cost. A closed loop that keeps more than 1 s of calls in flight, and repeats a refused call at once, stays under it. Its goodput is unchanged.
