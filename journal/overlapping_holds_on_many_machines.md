# Overlapping holds in runs on many machines

`tenure check` had reported overlapping holds in [a growth, a rebuild](fleet-campaign.md#two-reports-of-two-holders) and [a calm run](scale.md#clocks-and-a-false-violation), each with generators whose clocks differed by more than the checker assumed. One machine has one clock, so an overlap there would be real.

At 8d2e3396, `tenure dev --nodes 40 --partitions 4096` ran `factory` at scale 0.01 with 60 readers for 240 s. A node was killed and restarted, one was paused for 15 s, four joined, and one was destroyed and its rebuild began.
All 44 nodes shared 8 cores, with `-XX:TieredStopAtLevel=1` and heaps of 512 MiB, so there were thousands of needless evictions and promotions, and the managers kept changing their leader.

No check was violated: 10,199 holds and 900,839 operations on keys. No call failed and no lease was lost. The longest stall took 5.9 s, and the rebuild had not ended with the load.

That supports clock error as the cause, but cannot prove it: the original histories are gone, and those runs had far more holds.

## Clock error reproduced it

On 21 machines, one worker's clock was advanced until the clocks differed by 80 ms. `tenure check`, which assumed 50 ms, reported three cases of two holders, of up to 64 ms.
A separate program compared 1,381,335 holds of seven runs with the feed. With no tolerance, 756 of the 52,439 pairs on two machines seemed to overlap, and the feed refuted each. None of the 933,256 pairs on one machine did.

**Fix.** A holder stops before it sends its release. So if the log has that release before the next grant, the holds cannot have overlapped, whatever the clocks say. `ExclusionChecker` then reports no violation, and its summary counts the refuted overlaps.
It still reports an overlap after an expiry, after another client's release, without the feed, within one client, and in any history with one clock, which includes the simulator's.
It now compares a grant with every open hold, because a refuted overlap with the longest one would hide a real one.

**Limit.** On several clocks, a server that released a lock by itself shortly before its holder did looks like clock error.

**Test.** `ExclusionCheckerTest`.
