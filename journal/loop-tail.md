# The tail of the production shape

## Problem

Trials of e9d0a023 at 32,500 operations/s per core had a put p99 of 9.7 to 27 ms. The suspects were the host, the warm-up, the disk and the nodes themselves.

## On a quiet machine

One cluster with 10 GB, alone on a virtual machine of which the host took under 0.01 CPUs. One run; cells are p50 / p99 in ms.

| Per core; warm-up and measured time | Get | Put | Remote fenced put | Loops, µs per operation | Other threads |
| --- | --- | --- | --- | --- | --- |
| 32,500; 75 and 45 s | 2.6 / 10.6 | 3.5 / 12.2 | 4.8 / 15.4 | 14.0 | 12.6 |
| 32,500, traced; 35 and 18 s | 3.6 / 22.5 | 4.8 / 16.9 | 6.8 / 20.9 | 14.6 | 11.2 |
| 40,000, profiled; 35 and 18 s | 7.4 / 487 | 10.2 / 34 | 15.2 / 37 | 11.7 | 10.9 |

- **The tail is the loop's.** In the traced trial, iterations over 2 ms took 19.7% of a node's time, summed over the nodes. Long syncs took 0.55%, and all waits for a CPU under 0.5%.
- The optimizing compiler took 63% of a CPU at first, and under 10% only after 48 s of load.
- The worst seconds after the warm-up, with a p99 of 20 to 46 ms, were mostly those in which the collector took over 5% of a CPU.
- A loop's CPU time says little. It is 90% busy at any rate above 20,000, because it turns spare time into shorter iterations. Compare the iteration's length, or the latency.

## What a collection costs

A trace of every iteration, at 30,000 per core with 2 GB on a shared machine, beside the collector's log:

| Event | The next iterations, ms |
| --- | --- |
| None | 0.35 to 0.47 at the median, weighted by time |
| A young collection starts marking | 0.8, 4.1, 1.4, 0.8, 0.4 |
| It starts relocating | 5.0, 3.0, 1.3, 0.9, 1.2 |
| A major collection does both, and then relocates the old generation | 7.7, 7.1, 5.1, 4.0, 3.0, and over 2 for the next 50 ms |

ZGC's pauses are 0.02 ms, but each change of phase arms the entry barrier of every compiled method. A profile has 27 of the barrier's 37 samples in `nmethod_stub_entry_barrier` itself, about 6 ms per change.
The probable cause is its fence against modified code, which on a CPU without `serialize` is a `cpuid`, and so leaves the virtual machine. No option removes it.

Every call needs all three nodes, so six such stalls in 9 s delay about 1% of the calls. That is the p99.

| Change | Effect |
| --- | --- |
| `-XX:-ZProactive` | ZGC starts a major collection whenever that would take under 2% of the time. With a fixed heap this gains nothing, so a major collection now runs when it pays, or after ten minutes, which bounds the life of native memory behind dead objects. `tenure dev` keeps the default, because its heaps grow |
| A get's value waits in a reused array (`ValueBuffers`) | It was 12.8% of the loop's 2.9 KB per call, and young collections are that much rarer. Records on secondaries are 13%, and no other site is over 5% |
| `-XX:InlineSmallCode=5000`, for more escape analysis. Dropped | Young collections came every 7 to 9 s with and without it |

## Smaller changes

- Responses share one reading of the clock. Its fence had 2% of the loop's samples, mostly for the cache misses that it waits for.
- The row prefetcher takes each step from a slot to a row in a loop of its own.

## Wrong guesses

- **Huge pages for the code cache.** Collapsing it on one of three nodes during a run changed neither its iterations nor its evaluation time against the others'. The CPUs' speed varied by 20% from second to second.
- **BBR's pacing.** The sockets' pacing rates were over 20 Gbit/s.
- **Netty's TLS handler.** It takes 2% of the loop beyond the engine, so calling the engine directly was not built.
- These virtual machines have no hardware counters, so cache misses could not be counted.
