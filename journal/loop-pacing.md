# Loop pacing and the event loop's costs

## Problem

A loop that polls as soon as it can pays its socket writes and wake-ups for a few requests at a time. A profile of a loop under `factory` with TLS and 10 GB,
on a shared virtual machine at up to 72,000 operations/s:

| Cost, with callees | Share of the loop |
| --- | --- |
| Flushing connections: TLS and `send`, most of it waking the receiver | 30% |
| Starting and completing cache misses, most of it waking a worker | 7% |
| `recv`; `epoll_wait` | 4% each |
| ZGC's barriers | 3.5% |
| Fenced writes across partitions (R18) | 2.5% |
| Write admission, which includes R22 | 1.5% |
| Reading the raw clock (R21) | 0.8% |

The guess that the new safety rules were the largest costs was wrong. The costs per iteration are, so batching is what helps.

## Options

| Option | Result |
| --- | --- |
| A minimum period above a fixed frame rate (a prototype, 500 µs) | Loops 19.0 to 14.9 µs per operation, but put p50 3.1 to 4.8 ms. Callers that wait for each response would lose most of their throughput |
| The same with a probe: one window of 20 ms unpaced, one paced, and pacing only if the rate held | Chosen. In `IterationPacerTest`'s model such callers lose under 4% |
| A minimum sync interval (a prototype, 1 ms) | Journal 2.7 to 2.1 µs. Not built: a paced loop already starts at most one sync per period, and its trigger, a batch over 4 KiB, would slow one client with large values |
| `dontinline` on seven methods and keeping cold code, against deoptimization at the first burst (a prototype) | Longest iteration 268 to 68 ms, but not isolated. Not built, because the shared machine could not show it |
| No speculation in C2; less inlining | No clear gain, and 4% and 7% more CPU in the loop |

## Measurements

The runs of [thread-scheduling.md](thread-scheduling.md), in µs per operation on all three nodes.

| Rate per core | Period | Loops | Journal | Total |
| --- | --- | --- | --- | --- |
| 13,000, saturated | None | 28.1 | 3.8 | 64.5 |
| | 400 µs | 27.3 | 3.7 | 66.1 |
| | 800 µs | 28.1 | 3.9 | 63.7 |
| 8,000, with the threshold lowered to 8,000 requests/s per node | None | 51.8 | 12.4 | 96.4 |
| | 400 µs | 43.8 | 8.5 | 88.0 |

A saturated loop has no time to sleep, so pacing neither helps nor harms it. Below saturation it saved 15% of the loops' CPU and 9% of the total.
The median second's p99 was 12.5 ms against 9.5, among single seconds of 4 to 38 ms.

## The length of the period

In the production shape at 25,000 per core, a temporary switch changed the period every 4 s. Each cell has two runs, on an idle machine.

| Minimum period, µs | Mean iteration, µs | Put p50, ms | Median second's p99 of a put | Of a fenced put in another partition |
| --- | --- | --- | --- | --- |
| 100 | 299; 246 | 2.6; 2.7 | 6.8; 7.7 | 9.6; 10.0 |
| 400 | 474; 458 | 3.0; 3.2 | 7.5; 9.0 | 10.0; 12.1 |
| 650 | 613; 598 | 3.6; 3.5 | 7.0; 8.3 | 10.0; 11.8 |

A put passes about five iterations and a fenced put in another partition about ten, so the period sets their medians. It is now 250 µs. Separate intervals of 700 µs between
syncs, and between writes to one client, added latency and saved the loop no time; they are removed.

From 25,000 to 36,000 per core an iteration grew from 460 µs for 27 calls to about 820 µs for 68. That is 220 µs per iteration and 9 µs per call, so a loop is 90% busy at both rates, and its CPU
per operation says little about its reserve. The profile stays flat: sockets and TLS take a quarter, and no Java method over 3%.

Huge pages for the JVM's code and for `malloc` gave no clear gain in one run (17.6 µs against 18.4), and the loop waited longer for its CPU: 6% of the time against 1%.
