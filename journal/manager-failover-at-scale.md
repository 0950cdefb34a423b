# The manager leader's failover with 150 nodes

## Problem

On [the fleet](fleet-after-batching.md#what-failed), the death of the leader's machine caused four elections, and stalled calls for 5.2 s. After a restart of every server, nodes reported no leader although one existed.

`verification/load-managers --nodes 150 --partitions 4096 --managers 5 --tls` showed both on three cores: a new leader lost its leadership after 0.8 s, and nodes found no leader for over 10 s.
The command had been broken for some time, because nothing runs it. The simulator could not show the fault: it has no TLS and no cold code.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| 300 ms after the leader's last reply, every node opened a TLS connection to every manager. Each follower then opened one to the new leader per waiting node, as a relay | Handshakes were a quarter of the samples of the managers' loops | A node keeps a spare connection to each manager. A relay starts only for a node that still searches 250 ms under one leader |
| A node replaced its connection to a follower every 2 s while no leader existed | By reading: 375 handshakes a second | It probes the connection instead |
| A node left a leader that was 300 ms late, and attached again with a handshake and all its reports | By reading | It searches beside the link, and a reply ends the search |
| The new leader's classes filled the initial metaspace | A full collection of 100 and 180 ms, just after two of two elections | `-XX:MetaspaceSize=128m` |
| Raft's heartbeats share the loop with the leader's first work, in interpreted code | The loop was saturated for a second | Managers use the nodes' [heartbeat thread](heartbeats.md). Planning gets a tenth of the leader's time |
| Followers time out within 50 ms of each other, and grant every pre-vote | 60 of 100 simulated elections split, with five managers and delays and syncs of 2 to 20 ms | `CandidateArbiter`: 3 of 100. Median 614 to 553 ms, p90 820 to 593, maximum 1,255 to 898. **Reverted** (b3f90ee9): with it, 2 of the 100 seeds of `RaftFaultSimulationTest` had no leader for 30 s, and three cases of `StartupRecoveryTest` failed. The mechanism was not found. The fleet's run below had the arbiter |
| A node listened during its replay and its search, and refused each caller after the handshake. Gateways and peers retry within 100 ms | By reading: up to 500 handshakes a second on each cold node, and 1,500 on each gateway | After two such refusals their delay doubles, up to 800 ms |

## Results

That command on three cores of a busy machine, with a stack sampler in each manager. **Each row is one run,** and they did not alternate. Times are in seconds, with the elections in parentheses.

| Version | The leader and a node fall silent, until the new map | The leader is killed, until all have attached | Every manager and node restarts |
| --- | --- | --- | --- |
| 9adb162a | 1.63 (1); an earlier run had 2 elections | 4.01 (1) | 46.0 (2) |
| Spare connections alone | 1.18 (1) | 0.99 (1) | 34.2 (2) |
| a678a3c8: also heartbeats, metaspace, the search beside a late leader and the limit on planning | 0.85 (1) | 0.54 (1) | 22.3 (2) |
| 04ab62c9, at a load average of 146, which left it about one core | 2.50 (1) | 1.89 (2) | 33.1 (1) |

### On the fleet

b3f90ee9 ran once on 150 nodes with 50 GB. The death of the leader's machine took **one election,** and stalled calls for 2.8 s. Calm periods had calls of 1.5 s. The target of 1 s is missed.

After the power loss, there was one election too. In seconds after the power's return:

| Event | Time |
| --- | --- |
| A manager leads | 5 |
| The nodes' `main` starts | 13 to 16 |
| The stores are open, and the logs replayed | 17 to 24 |
| The 14 nodes whose logs were kept have registered | 19 to 38 |
| First calls; the full rate | 24; 34 to 36 |
| Under 1,000 failures a second; the p99 is calm; the last failure | 56; 62; 72 |

The earlier run had the full rate after 53 s, but ten times the data. 7.9 million calls failed, and both targets are missed.

**Nodes still waited 2 to 14 s for a leader that was up,** without any error, and longest on the managers' machines. So the storm of refused handshakes, which that commit prevented, was not the whole cause.
`HandshakeQueue` gave handshakes 1 ms of each iteration, which is a few steps a second on a leader whose iterations are long. They now get up to half of the time, and 50 ms per iteration.
That cause is inferred from the code, and **the change has not run on a fleet.**

## What remains

- The nodes' JVM needs 10 s longer than the manager's to reach `main`. Touching its heap is the suspect.
- The leader marks nodes as down as soon as the first has registered, although all are starting. That run had 9,133 evictions and 4,264 failovers. A grace period for a restart of the whole cluster would spare most.
- A busy heartbeat counts only once its sender's report names the leader, and reports are 100 ms apart. A leader that stalls in its first iteration may thus be unprotected, which may explain the last row's second election.
- The first attach requests, classification and planning of a new leader run in cold code, for 0.3 s on a free core.

## Options that lost

| Option | Why not |
| --- | --- |
| A longer leader timeout after each election | A second failure would be found late, and the right length depends on the machine |
| A time limit on the leader's frames per iteration | One cold step can take 200 ms |
| A rehearsal of the leader's code in each follower | It would save about 200 ms, but needs a second mode of every policy class |
| A node listens only from its request to register (640c12af, reverted) | A client that connects meanwhile fails at once, where it used to wait. |
| A starting node accepts no socket, and leaves callers in the kernel's backlog | Callers would wait for their timeouts, where a refusal sends them elsewhere at once |

The price of the heartbeat thread is that a leader whose loop hangs, while its process runs, is replaced after 1.1 to 1.9 s instead of 0.4. A dead or paused one is replaced as before.

## Opening the stores

The fleet's nodes took 14 s, with 18 million keys each. A store of that many keys in 82 partitions opened in 4.9, 7.7 and 5.3 s on a busy machine, of which about 1.5 s are also spent on an empty store. Four fifths of the samples were insertions into the hash index.
With each table allocated at its final size, and 32 slots read ahead, it took 3.9, 4.0 and 3.9 s in alternation. The two were measured apart only once: 5.7, 4.3 and, in a quieter minute, 2.7 s.
Loading the partitions on three threads took 3.2 s with or without reading ahead, for twice the CPU time, and two nodes share four cores. It was dropped.
