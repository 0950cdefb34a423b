# A gateway stays ready while it is cut off with the manager leader

Open. It is the remainder of [an earlier fix](streams_stall_on_gateway_cut_off_with_node.md), and `other/gateway_stays_ready_beside_manager_leader` shows it. The gateway's calls fail as unavailable while other gateways serve them.

**Why no probe is right.** The gateway and the managers see the same in two cases: the other nodes are dead, or they serve other gateways behind a split. In the first case all gateways see it.
A rule that fails `/readyz` then empties the load balancer, and takes down the partitions that still serve, and `tenure status`. A threshold on the share of reachable primaries only moves that error.
Only an observer of several gateways can tell the cases apart, such as a load balancer that probes with a get and ignores its probes once all fail. No change was attempted.
