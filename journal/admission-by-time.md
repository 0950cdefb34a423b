# Admission by time

## Problem

[Admission](admission.md) counted bytes. A window starts at 4 MiB, or 30,000 gets, and a node cannot see what waits in its sockets. The client refused only new calls, and sent the oldest first.
Six nodes on one CPU at five times their capacity refused nothing for 5 s. Their p99 then rose to 19 s, and was 30 s fifteen seconds after the load had ended (`bench/saturation`, one run on a busy machine).

A prototype halved a client's window after each late round trip and shed calls that were 400 ms old. It bounded the p99 at 0.9 s with a target of 100 ms, and at 1.9 s with 250 ms, where goodput was 16,600 a second against 9,900.
But it refused up to 11% of the calls at capacity, and 34,000 to 122,000 in a start that 0.2.0 absorbed.

## Decision

Lowering a window refuses nothing, so it happens early. Shedding loses calls, so it happens late, and only in the client, where it costs the node nothing. A queue can form in four places:

| Where calls wait | Who sees it | Mechanism |
| --- | --- | --- |
| The node's queues | The node | `CreditWindow` falls while a caller's calls wait 200 ms, down to one call. Clients of 0.2.0 obey it |
| A client's socket | The client | `DelayWindow`, by Little's law, after 100 ms in which every response was late |
| A gateway's connection to a node | The gateway, by its probes | `ChannelWindow` lowers the credits that it forwards |
| The client's own event loop | The client | `StartDelayShedder`, which [the submission queue](submission-queue.md) has replaced |

`LoadShedder` needs all of these before it calls a backlog an overload. Each condition has a case of `LoadSheddingTest`.

| Condition | What it spares |
| --- | --- |
| A new call would wait over 3 s, at the rate of the last 400 ms or more | A stall's catch-up. At four times the capacity this holds after 1 s, long before any call has waited 3 s |
| The client's incomplete calls have grown by an eighth since | A single burst, and a deep pipeline. 0.2.0 refused both after 1 s |
| The node has half of its recent peak rate, and the link is 10 s past its last connection or failover. Otherwise the first 4 MiB do not count | Cold starts, failovers and slow disks. An overload is demand that rises; these are service that falls |

A client that already refuses calls, at `maxCallsInFlight` or on another link, skips them. A shed write was never sent or was refused, and leaves its chain before its successor is sent, which keeps R22.

## What failed

| Attempt | Result |
| --- | --- |
| Shedding at most two old calls per new one, to protect bursts | A queue that took 10 s to build took as long to shrink, and its oldest calls were the ones served: put p50 24 s |
| Growth of the whole client's calls as the only sign | One link's shedding stopped the growth, so the others never started |
| A service clock that counts 250 ms per response at most | With round trips of 500 ms it ran at half speed, and took an overload for an outage |
| A second connection for renewals whenever responses are late | With 1,000 clients on saturated loops, 2 and 28 leases were lost. None was in one run without it and with `StartDelayShedder`; the two were not measured apart |
| A floor of 2 KiB for the client's window, and a node's window that falls after any late call | Six nodes on one CPU are 300 ms late without any queue, so the windows collapsed. The floor is 8 KiB, and the node needs 64 KiB queued |
| Raising a small window after a prompt call | The rest of a caller's turn of 4 KiB is always prompt, so 40 callers kept 260 KB in the node instead of under 100 |
| Only the windows of nodes and clients | 3,000 clients through four gateways at 160,000 calls a second: goodput fell to 4,500, p99 rose to 30 s, and 1,252 leases were lost |
| Refusals by the node or gateway for delay | Not built. They cost the node a read and a write each, and neither can tell a cold start from an overload as well as a client can |

## Each change's gain

The simulator with 1 ms of CPU per frame, and 2,000 calls a second through a gateway against a capacity of 800 (`SmallCallersTest` at a lower rate). One seed, after 20 s.

| Variant | Goodput | p50 / p99, s | Leases lost, of 30 |
| --- | --- | --- | --- |
| 150 clients, without `ChannelWindow`; no handovers | 0 | | 30 |
| With it | 800 | 0.6 / 1.2 | 0 |
| With handovers, before calls took their window along | 0 | | 30 |
| With handovers, after | 780 | 0.6 / 9.5 | 0 |
| 4 clients, with handovers, before calls took their overload along | 780 | 5.3 / 8.0 at worst | 0 |
| After | 780 | 0.5 / 0.6 to 1.1 | 0 |

## On real processes

0.2.0 and f941f987, which has other changes too, ran alternately on a 32-core machine, with three benchmarks side by side on separate CPUs and one disk. The host withheld 1 to 343 CPU-seconds of a run, so only the
first row of each version is from a quiet host. A third run of f941f987 exceeded its time limit without output, probably in stopping `bench/stress`. `greedy-puts` did not finish within its 55 s in any run.

`bench/saturation --scale 0.1 --warmup 28 11000:10 44000:60 5000:10 5000:5`:

| Version | CPU-seconds withheld | Goodput at 11,000 | At 44,000 | p99 of the median second, s | Answers over 1 s | Leases lost | Evictions | p99 10 to 15 s later, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 1 | 7,646 | 5,995 | 22.6 | 89% | 1,478 | 2,608 | 24.5 |
| | 67 | 3,766 | 1,707 | 24.4 | 87% | 1,986 | 422 | Not reached |
| | 217 | 5,020 | 1,870 | 28.1 | 90% | 4,669 | 1,367 | 28.0 |
| f941f987 | 1 | 10,773 | 14,737 | 1.3 | 6% | 0 | 0 | 0.1 |
| | 343 | 6,195 | 6,976 | 1.7 | 15% | 0 | 0 | Not reached |

The p99 misses its target of 1 s. At 11,000, just after the move to one CPU, f941f987 refused 1,805 and 4,558 calls a second, where 0.2.0 fell behind instead. An earlier version, on three nodes that shared two CPUs
at 400,000 calls a second, had a goodput of 161,000 to 237,000, a p99 of 0.5 to 0.6 s after the first 5 s, and was calm within 5 s (one run).

`bench/capacity` with 0.5 GB, for 17 to 18 s after a short warm-up. Put p50 / p99 in ms:

| Version | CPU-seconds withheld | 17,500 per core | 25,000 | 25,000 with `--competitor` |
| --- | --- | --- | --- | --- |
| 0.2.0 | 1 | 3.2 / 45 | 3.0 / 12.5 | 13 / 59, no failure |
| | 67 | 11 / 220 | Not reached | 429,000 failed, and 511,000 in the warm-up |
| | 217 | 10 / 68 | Not reached | 423,000 and 502,000 |
| f941f987 | 1 | 4.0 / 28 | 3.6 / 14.3 | 10 / 50, no failure |
| | 343 | 40 / 436 | Not reached | 103,000 and 793,000 |

No lease was lost in these. One quiet pair cannot show that the production shape is no worse, and its medians were 0.6 to 0.8 ms higher.

## The production shape at 76139054

```sh
bench/capacity --rates 17500 --duration 30 --warmup 45 --gigabytes 0.5 --set retention_bytes=2GiB
```

0.2.0 (81454e76) and 76139054, which has all changes of 0.3.0, alternated on an otherwise idle 32-core AMD EPYC virtual machine. The rows are in the order of the runs, and latencies are in ms.
Every run served 105,000 operations/s, failed no call, in the warm-up either, and lost no lease.

| Commit | CPU-seconds withheld by the host | Get p50 / p99 | Put p50 / p99 | Fenced put in another partition, p99 | CPU per operation, µs | Seconds with a p99 over 10 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 81454e76 | 1 | 1.4 / 5.7 | 2.2 / 7.8 | 10.7 | 38.7 | 2 |
| 76139054 | 14 | 2.1 / 9.6 | 3.3 / 12.8 | 18.2 | 41.8 | 11 |
| 81454e76 | 14 | 1.8 / 9.8 | 2.6 / 13.1 | 19.8 | 40.6 | 10 |
| 76139054 | 1 | 1.7 / 9.3 | 2.5 / 13.6 | 20.6 | 39.4 | 5 |
| 81454e76 | 1 | 1.7 / 8.0 | 2.5 / 11.0 | 15.4 | 39.7 | 7 |
| 76139054 | 2 | 1.9 / 14.9 | 2.8 / 18.4 | 25.3 | 40.8 | 12 |

**76139054 is probably slower.** Its median p99 is higher by 20% for gets, 24% for puts and 34% for remote fenced puts, and it uses 3% more CPU. The ranges overlap, but its two runs on a quiet host had a higher p99 than
both such runs of 81454e76. No run was inside the limits. In all but two of the slow seconds an event loop was saturated. These runs do not show which change costs the time, and I took no profile.

## Small clients on real processes

```sh
bench/saturation --nodes 3 --partitions 82 --server-cores 2 --gateways 4 --clients 3000 --readers 0 --scale 0.1 --warmup 26 --row 4 30000:4 160000:28 15000:12
```

One run each, on 14 reserved CPUs of a busy machine, with other changes between them. The ranges are over rows of 4 s. The first run's steps were 4 s longer.

| Version | Goodput at 160,000 | Worst row's p99, s | Leases lost | Evictions |
| --- | --- | --- | --- | --- |
| `ChannelWindow`, and [calls without a session](calls-without-sessions.md) | 59,000 to 114,000 | 11.8 | 0 | 0 |
| Also a hold of 1 s before the window rises, and shared route watches | 98,000 to 129,000 | 9.1 | 0 | 0 |
| Also a flag in `Credit` that the node serves at its usual rate | 67,000 to 117,000 | 8.6 | 0 | 0 |

The hold came from the simulator. With six partitions at 2,800 calls a second, one seed of two lost all 30 leases: a probe between two bursts was prompt, and the window doubled until the connection timed out. With the hold both seeds kept them.
That was before the shared route watches, and no test shows that it is still needed.

The p99 misses its target of 1 s. My guess was that a small client takes its falling share for a disturbance, and waits 10 s before it sheds. The flag overrode that rule and gained nothing, so the guess was wrong or incomplete.
It is the commit "Tell small clients that their node is at its capacity", which a later one reverts.

## The end of an overload

Every refusal extended an overload by 3 s, in which any call that had waited 150 ms was refused. After a cold start, nodes that completed 150,000 to 176,000 of the offered 150,000 calls a second still lost 1,000 to 22,000 a second, for 10 s.
An overload now also ends after a second with fewer than one refusal for 16 answers. In `LoadSheddingTest`, 15 s at 103% of the capacity after an overload lost 228 calls before, and none now. It was not measured alone on real processes.

The price is that a lasting excess of under 6% queues for up to 3 s before it is shed again. A second with fewer than 200 answers is not judged, so small clients are unaffected.

## What remains

- A client that has few calls reaches its first refusal late, because every handover gives it another 10 s. The health rules hand over an overloaded primary whose peers are idle.
- If every commit suddenly takes 1.2 s, the client's window falls for four round trips before it accepts the new delay, and calls are shed meanwhile. At 300 and 600 ms none is.
- A window at its floor that is still late takes that delay as the minimum. Under a lasting overload by many clients, latency therefore creeps up: from 0.6 to 0.9 s in 20 s in the simulator.
- Up to 4 MiB that were sent into a stalled node cannot be recalled, so new calls wait for those.
