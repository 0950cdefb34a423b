# Streams stalled on a gateway that was cut off together with one node

**Found** by a model tester of HTTP streams and waits. A gateway and one of four nodes lost their uplink. A watch sent heartbeats for 30 s, but neither a later put nor an error, and `/readyz` stayed 200.

**Cause.** Any node's answer made the gateway ready, also that of a node whose own `/readyz` failed.

**Fix.** A node's `Welcome` tells a client if the node reaches neither a manager leader nor a primary. Such an answer makes the gateway poll all nodes. After four polls without another kind of answer, the gateway counts
as cut off: it fails `/readyz`, ends HTTP streams, and moves and refuses clients. Polling all nodes matters while the managers are down, when every spare node is isolated.

**Rejected.** The nodes' rule of a read at each primary: a gateway's certificate may read nothing.

**Conditions.** A gateway stays ready if its side of the network has the manager leader, or a partition that still serves. Its streams of other partitions then wait, as for any unavailable partition.

**Cost.** While no manager leads and no partition serves, a gateway refuses new clients, so `tenure status` needs a node's address. A node of an earlier commit never reports isolation.

**Test.** `IsolatedGatewayTest`, in which a Java client's watch also moves.
