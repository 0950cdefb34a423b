# Large machines

## Problem

A node has one event loop and uses two cores, so a server of 32 cores ran 16 JVMs. Each compiled the same code during a cold start, and had its own code cache, metaspace and collector.

## Options

| Option | Shares | Costs |
| --- | --- | --- |
| A process per node | Nothing | As above |
| **Several nodes in one process** | Compiled code, heap, collector, RocksDB's threads, the scheduling thread, the HTTP API's client threads | A crash of the JVM ends all nodes of the host, which are one failure domain already |
| One node with several loops; not built | Also the identity, the journal's sync and each client's connection | About 4,000 lines by the [design review](design-review.md). A call that arrives on another loop than its partition's crosses threads twice. R8 needs a connection per pair of loops, R19 one counter across loops, and the heartbeat a verdict per loop |

The second changes no rule and no format. Each node keeps its port, so a peer connection has one loop at each end. It keeps its heartbeat thread, which watches only its own loop, and its journal, whose sync alone acknowledges.
A host switches between the first two without moving data (`process_per_node`).

## What assumed one node per process

| Assumption | Now |
| --- | --- |
| Eleven budgets were fractions of the heap, and four of the limit on open files | `ProcessLimits` has each node's share. `ArchitectureTest` refuses `maxMemory()` in a node's packages |
| A failure ended the JVM, and a supervisor restarted it | `Restarter` supervises processes and nodes alike, so a failed sync, a removed node or `host stop` affects one node. The HTTP server, its client and its metrics can now be closed |
| SIGKILL ends a node that does not stop | A thread cannot be killed. After 20 s the other nodes hand over, and the process exits with 3 |
| Directories were locked under a monitor of the JVM | No monitor is held during I/O, or one hung disk would keep every node from starting |
| RocksDB's pools had one thread for flushes and two for compactions | That many per node, for the same reason. The block caches stay apart: one would let a node's scan evict the others' blocks |
| The scheduling thread asked the loop for its thread id, and waited | It is recorded at the start, so a stuck loop does not stop the scheduling of the others |
| One thread moved the heap to huge pages | One per node. For 9 GiB on six busy CPUs that took until 24 and 26 s after the start, instead of 47 and 55 s |

The limit on open files is per process. The test machine's hard limit was 20,000, which would leave each of 16 nodes 1,250, so `host run` starts a process per node below 4,096 each.

A killed process closes its sockets only after its heap is unmapped. On huge pages that took 21 to 42 ms for 3 GiB (three runs) and 21 to 33 ms for 9 GiB (four), and 140 to 328 ms while 28 to 52% of the 9 GiB was still on small pages.
Larger heaps were not measured; `failure_timeout` bounds the effect.

## Measurements

Three hosts of four cores with two nodes each, TLS, 0.1 GB, and `factory` with six readers at 96,000 operations/s. The rate is reached 5 s after a cold start, and the figures are of seconds 20 to 30.
The servers had their cores to themselves, but shared caches and the disk with other work at a load average of 27 to 47, and the generator had two cores. So the counts are sound, and the p99s are rough. The variants ran in mixed order; from the third run on, no lock holder vanished.

```sh
bench/capacity --nodes-per-host 2 --memory-gib 3 --gigabytes 0.1 --warmup 20 --ramp-fraction 0.25 --duration 10 --rates 8000 --counters \
  --bench-options '--workload factory-with-6-readers.yaml' [--process-per-node] [--scatter-width 4]
```

| Each run | A process per node | One process, each busy loop pinned | **One process** |
| --- | --- | --- | --- |
| Put p50, ms | 3.2; 9.3; 2,621 | 4.1; 3.2; 3.6; 3.7 | 2.8; 3.4; 2.8 |
| Put p99, ms | 93; 231; over 1% failed | 44; 67; 93; 28 | 14; 24; 14 |
| Failed calls | 0; 0; 152,772 | 0 | 0 |
| Compilation per host until then, CPU seconds | 43; 44; 48 | 26; 26; 27; 24 | 23; 24; 24 |
| The compiler's CPU per operation, µs | 13; 17; 25 | 6.9; 3.3; 7.1; 4.4 | 3.8; 3.6; 3.2 |
| All CPU per operation, µs | 78; 74; 74 | 72; 71; 75; 70 | 74; 72; 73 |
| Memory outside the heap per host, MiB | 411 to 419 | 300 to 310 | 295 to 304 |
| Threads per host | 122 | 94 | 94 |

**One process is the default.** It compiles half as much, and so is warm while two JVMs still compete with their loops. Each further JVM costs about 115 MiB and 28 threads.

**A wrong guess: that one scheduler should give each busy loop its own core,** as it does for a single node. Commit e53bdf11 did, and each of its four runs had a higher p99 than each of the three without pins.
The likely cause, not confirmed, is that the compiler and the collector then have half of the CPUs. A process of several nodes now pins nothing.

### What remains per loop

| Per 100 operations, one process | Four peers per node (seven runs) | Two, with `--scatter-width 4` (one run, pinned) |
| --- | --- | --- |
| Packets | 131 to 168 | 109 |
| Syncs | 9 to 12 | 11 |
| The loops' CPU per operation, µs | 46 to 53 | 45 |
| The journals' CPU per operation, µs | 10 to 11 | 12 |

The loops are two thirds of the CPU, and at this rate their iterations have few calls. With two peers, each loop replicates with one loop of each other host, as it would in one node with several loops.
That saved about a quarter of the packets and a few µs. One journal for both loops could save at most half of the journals' 11 µs, and would tie the nodes' failures together. So one node with two loops would gain an estimated 10 to 15% of the CPU here,
before the cost of passing calls between loops. Neither was built. With more nodes per host, both terms grow.

### Not measured

Warm throughput at saturation, pins in a warm process, and hosts of eight cores or more. Six runs on an idle machine were lost to a timeout that was too short: a trial takes 40 s beyond its warm-up and duration.

## Faults

- **Simulator.** Its nodes already interleave in any order, but no seed had two with one host label. Now 40% of the seeds with five nodes or more do, and pause, kill, stop or cut the power of all nodes of a host at one instant. They keep separate disks, clocks and addresses. Seeds 0 to 149 passed, with 35 such faults.
- **Real processes.** `shared-processes.yaml`, seed 788769581, on a busy machine: no violation, failed request or lost lease. The longest calls were 252 ms after a kill, 554 after a pause, 492 after a power loss, 299 after failed syncs, and 5.5 s after a power loss of all machines.
- `NodeProcessTest` blocks one loop of a JVM with three nodes, and sees its partition fail over.

Open, in both layouts: the manager keeps at most a tenth of the running nodes out of sync. With fewer than ten hosts, a host whose one disk is slow has more slow nodes than that, so some of them keep delaying commits. This was read from the rule, not tested.
