# Telling a busy node from a dead one

## Problem

A node answered pings on its event loop, so one late iteration looked like a pause. Six nodes on one CPU had 4,336 evictions and lost 80 leases in 30 s.
One node's tick gap of 0.6 to 1.1 s evicted 107 to 330 replicas at half of the capacity, because the timeouts grew only after most peers had answered late.

## Prototypes

One run each of that six-node case at 81454e76, on a shared machine.

| Variant | Evictions | Leases lost |
| --- | --- | --- |
| Unchanged | 4,336 | 80 |
| No thread above nice 5 | 93 | 3 |
| A heartbeat thread, over unauthenticated UDP and to peers only | 0 | 398 |
| Both, two runs | 0 | 0 |

A fourth prototype let no late node evict. At four times the capacity it had no eviction but 460 promotions, because the manager moved the primaries of nodes whose link was late. So the manager needs the heartbeats too.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Transport | The thread opens TLS connections of its own to the main ports | UDP needs a firewall rule and a key. The loop's connections cannot be written from a second thread |
| Who reads them? | The receiver's main loop. It polls before it runs a timer, and `RunningClock` omits its own lateness | Moving accepted sockets to a second thread: a late receiver judges late anyway |
| When? | Only while the loop is late, and for 500 ms after | Always: 20 packets a second to each of 17 servers cost a virtual machine 180 µs each |
| What is progress? | The loop uses CPU time, and completes a tick within 3 s | The tick alone: a blocked loop would be failed over after 3.5 s instead of 1.2 s |
| Half-open connections | A keepalive every 5 s, which the receiver returns. A busy node sends two a second, and stops its heartbeats after 3 s without one: a model tester found that a busy node which received nothing kept its primaries for 15 s | Following the main connection: it is replaced most often under overload |

A heartbeat has no sequence and no lease, and the thread sees no replica, so it cannot confirm a read. With 1,000 busy nodes the leader gets 4,000 heartbeats a second, and each node those of its 16 peers.

**Cost.** A loop that blocks is failed over after about 1.2 s, and one that spins after 3.5 s. Both took 0.5 s. A paused or killed process loses its heartbeat thread too, and is not affected.

## The simulator's CPU

`SimulatedCpu` charges each frame, task and timer a fixed time, and serves the threads of any number of machines in slices of 3 ms. It can be withheld in log-normal intervals.
It has no compiler, safepoints or cost per byte. Without heartbeats, `CpuShortageTest` evicts and fails over; that is a broken variant in CI.

## A spinning loop

Wall time cannot tell a spinning loop from a starved one, but CPU time can. Heartbeats now also end once the loop has used 1.5 s of CPU time without a tick, so `BusyLoopTest` requires the failover within 2.3 s instead of 3.7 s.
A map update of thousands of partitions can need that long in a cold JVM, so each replica that it visits counts as progress.

It is still above the 0.5 s of a node without heartbeats. A lower limit needs such reports from every long task, since a computation of 1.4 s must keep its roles. This was checked only in the simulator.

## A slow node beside a slower one

A node whose loop ran once a second stayed in sync while another had a slow disk. `TwoSlowNodesTest` found two causes:

| Nodes | Cause | Fix |
| --- | --- | --- |
| Five | The slow disk had the only share of the budget, and kept it against its equals | A node with four times its delay takes the share. The factor keeps two from taking turns |
| Three | The slow disk was the median, so the limit was four times its delay, and a lack of CPU time excused four limits more | The excuse follows the lower quartile. In a saturated cluster that is high too |
