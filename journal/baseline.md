# Baseline

Later versions are measured against commit `ae8200936d96cc05be8b55dc40b500f9fa11dd00`, the first that can run the main job
through failures on separate processes, by one command:

```sh
verification/inject-faults verification/schedules/failover.yaml
```

Six nodes and three managers hold 4,096 partitions, and run `factory` at scale 0.05 (600 leases, 200 job cycles/s, 60 readers)
for five minutes. One node is killed and restarted, another is paused for 20 s, and the manager leader is killed. Then every
process is killed and restarted, and the keys, tokens and cursors are checked again. The schedule file has not changed since.

| Commit | Machine | Operations/s | Failed requests | Longest stall | Healthy leases lost | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `ae82009` | 12 otherwise idle cores of a 32-core AMD EPYC virtual machine | 17,504 | 0 | 1,094 ms | 0 | 0 |
| `c04040f` | 12 cores of such a machine, with tests on the others | 17,500 | 0 | 829 ms | 0 | 0 |

Two earlier runs of the baseline, on cores that builds and tests saturated, **failed** the schedule's limits: they stalled for 74 and
78 s and lost about 12,500 leases, although no promise was violated. Starved nodes reported each other, and each failover added
work. That led to the damping in [eviction.md](eviction.md).

Two runs before `c04040f`, with its seed, **failed** too. The first shared its cores with a build and another cluster, and the machine ran out of
memory: it stalled for 10 s and lost 91 leases, in its first seconds. In the second the kernel killed the generator at 56 GB. The harness had
let ZGC use half of the machine's memory, and now bounds that heap. The servers' code was the same in all three.

[Gain over the baseline](earlier-figures.md#gain-over-the-baseline) compares the throughput.
