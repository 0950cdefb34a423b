# A saturated cluster evicts healthy replicas and loses leases

This bug is partly fixed; see the last section. The fault harness and benchmarks found it. Its script gives six nodes one CPU; one run had 6,672 evictions and 266 lost leases, and its control had none.

Three causes that added to the load are fixed: [failovers at the first placement](first_placement_causes_failovers.md), [failovers after an election](new_leader_replaces_late_nodes.md), and
[renewals that waited for a connection](first_renewal_waits_for_connection.md).

What remains is a lack of CPU time. With 14 nodes and the generator on 8 busy cores, each event loop ran for 10 to 20% of the time, and a node's iteration took up to 1.3 s.
That exceeds `replica_timeout`, so its peers cannot tell it from a paused node. With six nodes, their compilers took as much CPU time as their loops during the first 40 s.

Not tried: holding back the handovers for balance while nodes are saturated, and moving the heap to huge pages before a node serves. That move took up to 2.7 cores beside the first load.

## With heartbeats and the classifier

The script ran unchanged on a machine with a load average of 65 to 200 on 32 cores, so other processes took part of the servers' one CPU.

| Build | Evictions | Leases lost |
| --- | --- | --- |
| [Heartbeats](heartbeats.md) and [the classifier](node-classifier.md), with threads at nice 13 and 19 (01ea10b6), one run | 3,370 | 495 |
| The same with no Java thread above nice 5, admission by time, and busy nodes kept within the budget, three runs | 0; 0; 0 | 0; 0; 6 |

The first row was not analyzed. A safepoint also stops the heartbeat thread, so the priority inversion probably made nodes silent.
