# Reusing node ids

A removed node kept its id for ever. So 4,096 was a limit on a cluster's lifetime, and removed nodes lengthened the heartbeat interval, which grows with the size of the node table.

**Decision.** A new node takes the lowest id whose node is removed and assigned nowhere, and continues that id's incarnations. Every message, configuration and counter names an incarnation, so to its peers the new node is a restart on an empty disk, under another name.
A waiting period before the reuse would add nothing to that, and no period covers a paused process.

| Risk | Answer |
| --- | --- |
| A removed node's disk returns under the name of a running node | The record keeps 8 bytes for each removed store, and refuses it as before |
| Two new nodes get one id | The entry names the id, and applies only while that is free. The other node retries |
| A manager of an earlier build ignores a new field, and its state diverges | The entry has its own kind, at which such a manager halts. The leader writes it only at feature level 3, and while every manager reports that it knows the kind. Otherwise it takes a new id |
| A name belongs to a running node and to a removed one with a higher id | The lookup prefers the running one. Before, that was always the higher |

Reusing ids only once the table is full was rejected: the path would almost never run, and the table would still grow.

On real processes, six nodes in turn were drained, removed and replaced under load. Each new one was listed 2.8 to 3.6 s after its start, against 3.4 to 4.8 s without the reuse, which is the start of a JVM on a busy machine. The first removed disk was still refused.

**Tests.** `NodeIdReuseRulesTest` registers 4,106 nodes under one id. `NodeIdReuseTest` replaces every node twice in the simulator.
