# Finding the cause of a slow call

## Problem

A model tester paused one of three nodes for 40 ms every 500 ms. The put p99 rose from 5 to 39 ms, and `status` said `healthy`. The request histogram's p99 bucket was 64 ms on the two healthy nodes and 16 ms on the paused one:
a call that waits in a socket is not timed, while every commit of the other nodes waits for the paused one. The classifier judges mean delays, and this fault adds under 2 ms to a mean.

## The delay of a peer

| Source | Verdict |
| --- | --- |
| The time from each append to its acknowledgement | A clock reading and a stored time per append. It says nothing of an evicted peer, and cannot tell a disk from a link |
| Every ping | Their rate follows the reads, and a paused node sends none, so the percentiles would depend on the load |
| **The samples of `PeerDelay`** | They exist already, about ten a second and evenly over time. A node that is paused 8% of the time delays about that share of its peers' samples, and almost none of its own |

The 98th percentile needs 100 samples, so that one long pause names nobody. Two such tails per link, with and without the peer's sync, and the tail of the node's own timer lateness separate the four causes.
The manager leader takes the lower median of a node's peers, so one slow witness accuses nobody.

It is a warning and no problem: the cluster is as safe as before, and scripts that wait for `healthy` must not hang on a noisy machine. Nor does it evict: that would trade a replica for the tail latency.

Only the sum is exported per peer. With 16 peers a histogram is 320 series per node, and a node's own two histograms supply the rest.

## Timing every call

| Option | Verdict |
| --- | --- |
| Exact times for every 17th call | Misses 16 of 17 slow calls, and so the only one of a quiet cluster |
| The time of the last tick | Free, but 20 ms is too coarse for a threshold of 25 ms |
| **One clock reading per loop iteration** | Exact to a few hundred microseconds. A call gets a reference, a flag and three integers more, and no new object |

The log keeps the slowest call of each 5 s, not the first: a stall delays hundreds, and the slowest shows its length. The line is built on the tick, so a slow call costs a comparison.

## Cost

One pair of runs of `bench/capacity --gigabytes 0.5 --warmup 35 --duration 20 --rates 20000 --profile`, before and with 3bdf7b52, on a machine with other work:

| | Before | After |
| --- | --- | --- |
| Event loops' CPU per operation, µs | 20.8 | 20.4 |
| All CPU per operation, µs; of which the compiler and write-back | 37.3; 2.8 | 39.0; 4.6 |
| Put p50 / p99, ms | 3.1 / 13 | 3.6 / 23 |
| Share of one loop's samples in the timing of calls | 0.05% of 16,713 | 0.61% of 16,128 |

One pair cannot separate the latencies from noise. The profile does show the timer, at about 0.1 µs per operation. A third of that was a stream over the conditions of a sampled write, which is now a loop. That was not profiled again.

## Drills

`verification/check-runbook stuttering_node delaying_disk slow_link` ran three real nodes with 20 writes a second each, with the runbook's queries as printed. Each found exactly the expected series above 16 ms, and `status` and the alert named the cause.

| Fault | Peers' delay | Own event loop | Own sync | Alert after, with `for: 3s` |
| --- | --- | --- | --- | --- |
| c is paused for 40 ms every 500 ms | a to c, b to c | c | | 56 s |
| c's syncs take 40 ms | a to c, b to c | | c | 54 s |
| The link of a and b takes 20 ms each way | a to b, b to a | | | 59 s |

Those times include the wait for the queries' window of one minute. The drills raise `slow_peer_delay`, because the last two faults would otherwise be evicted. `CommitDelayTest` has faults of 12 to 14 ms with the default.
