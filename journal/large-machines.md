# Large machines

## Problem

A node has one event loop and uses two cores, so a server of 32 cores ran 16 JVMs. Each compiled the same code during a cold start, had its own code cache, metaspace and collector, and placed its loop without knowing the others.

## Options

| Option | Shares | Costs |
| --- | --- | --- |
| A process per node | Nothing | As above |
| **Several nodes in one process** | Compiled code, heap, collector, RocksDB's threads, CPU placement, the HTTP API's client threads | A crash of the JVM ends all nodes of the host, which are one failure domain already |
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

A killed process closes its sockets only after its heap is unmapped. On huge pages that took 21 to 42 ms for 3 GiB (three runs) and 21 to 33 ms for 9 GiB (four), and 140 to 328 ms while a third to a half of the 9 GiB was still on small pages.
Larger heaps were not measured; `failure_timeout` bounds the effect.

## Measurements

@MEASUREMENTS@

## Faults

- **Simulator.** Its nodes already interleave in any order, but no seed had two with one host label. Now 40% of the seeds with five nodes or more do, and pause, kill, stop or cut the power of all nodes of a host at one instant. They keep separate disks, clocks and addresses. Seeds 0 to 149 passed, with 35 such faults.
- **Real processes.** `shared-processes.yaml`, seed 788769581, on a busy machine: no violation, failed request or lost lease. The longest calls were 252 ms after a kill, 554 after a pause, 492 after a power loss, 299 after failed syncs, and 5.5 s after a power loss of all machines.
- `NodeProcessTest` blocks one loop of a JVM with three nodes, and sees its partition fail over.

Open, in both layouts: the manager keeps at most a tenth of the running nodes out of sync. With fewer than ten hosts, a host whose one disk is slow has more slow nodes than that, so some of them keep delaying commits. This was read from the rule, not tested.
