# Overlapping holds in runs on many machines

`tenure check` had reported overlapping holds in [a growth, a rebuild](fleet-campaign.md#two-reports-of-two-holders) and [a calm run](scale.md#clocks-and-a-false-violation), each with generators whose clocks differed by more than the checker assumed. One machine has one clock, so an overlap there would be real.

At 8d2e3396, `tenure dev --nodes 40 --partitions 4096` ran `factory` at scale 0.01 with 60 readers for 240 s. A node was killed and restarted, one was paused for 15 s, four joined, and one was destroyed and its rebuild began.
All 44 nodes shared 8 cores, with `-XX:TieredStopAtLevel=1` and heaps of 512 MiB, so there were thousands of needless evictions and promotions, and the managers kept changing their leader.

No check was violated: 10,199 holds and 900,839 operations on keys. No call failed and no lease was lost. The longest stall took 5.9 s, and the rebuild had not ended with the load.

That supports clock error as the cause, but cannot prove it: the original histories are gone, and those runs had far more holds.
