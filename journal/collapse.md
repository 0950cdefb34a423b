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
