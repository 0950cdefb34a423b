# Scatter width

A node with few peers sends fewer packets, and two failures rarely hit the same partition. A node with many peers
spreads the load of a failover and a rebuild. The default of 16 was a guess.

## Method

Three clusters ran at the same time, one per width, on the machines of [the scale runs](earlier-figures.md#at-scale):
50 nodes on 25 machines in five zones, 1,366 partitions, and `factory` at scale 1/3 (116,700 operations/s) from 4,000
clients with 60 readers. There was one run per cell, and the clusters had different machines, whose speeds vary, so
only the large differences count. Percentiles are medians over seconds.

The failure run (the code of 2c01714) had 16.5 GB of data, and killed both nodes of one machine with `rebuild_delay`
at 15 s. The throughput run (the code of a0a95d6) had 1.65 GB, and raised the rate every 10 s.

| | 4 | 16 | Unbounded |
| --- | --- | --- | --- |
| Packets/s per machine | 25,700 | 30,500 | 34,100 |
| Put p50 / p99, ms | 15 / 47 | 19 / 61 | 24 / 94 |
| Put p99 at 175,000 operations/s | 103 | 82 | 2,101 |
| At 233,000 | 1,810 | 181 | 4,121 |
| At 292,000 | 3,211 | 406 | 4,473 |
| Leases lost in those steps | 19 | 0 | 107 |
| Longest wait at the kill, ms | 1,050 | 587 | 667 |
| Put p99 between the kill and the rebuild | 45 | 61 | 84 |
| Busiest machine then, cores of Java | 1.26 | 1.29 | 1.09 |
| Rebuild of 164 replicas, s (polled every 4 s) | 35 | 15 | 16 |
| Put p99 and longest wait during the rebuild | 134, 994 | 147, 546 | 164, 1,950 |

The planner's placement of 4,096 partitions on 150 nodes, two per host, in three zones gives the rest by counting. A
partition is blocked when two of its replicas are down (R3).

| | 4 | 16 | Unbounded |
| --- | --- | --- | --- |
| Peers per node | 2 | 11 to 14 | 55 to 75 |
| Pairs of nodes whose failure blocks a partition | 1.3% | 8.9% | 44% |
| Partitions that such a pair blocks, mean and most | 82, 82 | 12, 50 | 2.5, 14 |

## Decision

16 stays. It was the only width that kept up at 292,000 operations/s, and it rebuilt as fast as no bound.

Width 4 has the best calm latency and the rarest outage, but it leaves each node in a single group of three. The likely
reason for its lower peak, not confirmed, is that the primary of a hot partition can pass its other primaries only to
the two nodes that already replicate the hot one.

The wrong guess was that few peers would give much larger batches. At 600 writes/s per node, two appends rarely fall
into one loop iteration at any width. Going from 14 peers to 2 saved a sixth of the packets, because most of them go
to clients and readers.
