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
| Followers time out within 50 ms of each other, and grant every pre-vote | 60 of 100 simulated elections split, with five managers and delays and syncs of 2 to 20 ms | `CandidateArbiter`: 3 of 100. Median 614 to 553 ms, p90 820 to 593, maximum 1,255 to 898 |
| A node listened during its replay and its search, and refused each caller after the handshake. Gateways and peers retry within 100 ms | By reading: up to 500 handshakes a second on each cold node, and 1,500 on each gateway | After two such refusals their delay doubles, up to 800 ms |

## Results

The measurements follow below.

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
