# The fleet after the fixes for its four misses

[The last run at full size](fleet-after-batching.md#what-failed) missed in a zone cut, at the manager leader's death, after a power loss and at 1,000,000 operations/s.
Each now has a fix that was measured with stubs or in the simulator.

## Questions

The same faults had passed on 10 and 24 machines, so only the full size shows them: it has 150 nodes for each gateway and manager, and 12,000 clients that reconnect at once.

1. Does the first zone cut, on gateways that have met none, lose a lease?
2. Does the manager leader's death take one election?
3. After every server is killed, when do calls stop failing?
4. Does 1,000,000 operations/s fail a call?

None depends on the size of the data, apart from the stores' opening. So the first cluster has 129 machines and a tenth of the data, which saves most of the preload.

## Results

Commit b3f90ee9, in the order preload, `faults`, floor, `power`, and 1,000,000 operations/s. The runs took 23 minutes, or 203 core-hours. **Every figure is from one run, on other machines than the last one's,** whose floor was 30% lower.
`tenure check` found no violation, durability included.

| | c76392a3, 500 GB | b3f90ee9, 50 GB |
| --- | --- | --- |
| Floor: get; put p50, ms | 12.4; 14.0 | 17.5; 18.8 |
| Calm get; put p50, and their ratios to the floor | 28; 31, or 2.3; 2.2 | 36.5; 39.8, or 2.1; 2.1 |
| Cold clients: failed calls | 0 | 6, refused for the node of the hottest partition; 0 on warm servers |
| First zone cut: longest call, ms; leases lost | Over 16,000; 485 | 3,178; 0 |
| The manager leader's machine dies: longest call; new leaders | 5,243; four elections | 2,834; one |
| A machine dies; a gateway dies; syncs take 100 ms | 1,565; 1,884; 1,196 | 2,245; 1,704; 3,916 |
| Longest call without a fault | 1,270 | 1,475 |
| After the power's return: first call; full rate; last failure, s | 20; 53; over 80 | 22; 34; 72 |
| 60 s at 1,000,000: failed calls; get p50 / p99; lag p99, ms | 47,733; 132 / 2,703; 19,792 | 26,590; 133 / 512; 21,234 |

1. **The zone cut lost no lease and failed no call.** One run does not exclude the loss: last time it needed a client machine that was already behind.
2. **One election was enough.** The stall still misses 1 s, but so do calm calls on these machines. That commit had an arbiter of candidates, which b409701c reverted because it left two seeds without a leader, so a split vote is again possible.
3. **The power loss still misses, although less data favoured it.** It failed 7.9 million calls and lost 13,955 leases; no partition served for 32 s, which is three lease periods. The managers had a leader after 5 s.
   On the two servers whose logs I read, the nodes' `main` began after 13 to 14 s, probably because the JVM first touches its whole heap. Their stores were open after 18 s, and they found the leader after 24 and 29 s.
   The leader marked nodes as down once the first one had registered, so the restart cost 9,133 evictions and 4,264 failovers. From 62 s on, at most six calls a second failed.
4. **1,000,000 still misses.** Of the failures, 22,319 were waits of 30 s for the 200 contended locks: at 140 ms a call, a lock cannot be handed over as often as it is requested.
   The clients refused most of the others for one node, whose server took 45,724 requests a second against the median's 13,040. A gateway's loop still ran for 0.60 of the time and waited for a CPU for 0.38.
   The reader machines had under one idle core; whether they or that node delayed the feed was not isolated. So 2,000,000 was again not tried.

The machines' kernels take more CPU than Tenure does: 1.5 of a calm server's 2.3 busy cores, of which the nodes' own system calls are 0.34. The rest is probably the network's tunnel.

## Questions for the final commit

1. Does a rolling upgrade from 0.2.0 fail a call or lose a lease? It has run only on three nodes at a few hundred calls a second, and the managers' link, which changed, is stressed only by 150 nodes.
2. Do the faults lose no lease with the whole 500 GB, with which the loss was seen?
3. Do nodes find the leader at once after a power loss, with more time for handshakes? Smaller clusters never showed that delay.

I first planned 21 machines for the upgrade alone. The other two need the full size, so one cluster answers all three.

## Results at fb489efd

The cluster started on 0.2.0 with 500 GB, and was held for 39 minutes, or 334 core-hours. One run each. `tenure check` found no violation in `upgrade` and `faults`, durability included.
**These machines were starved:** the hypervisor took at least 1.8 of the four cores from a tenth of the servers, against 0.36 in the run above. I saw that only in the reports, and ran no floor.

| Window | Get p50 / p99, ms | Failed calls / leases lost | Evictions | Partition-seconds with three replicas |
| --- | --- | --- | --- | --- |
| 0.2.0, 30 s without a fault | 50 / 322 | 0 / 0 | 2,390 | 78% |
| Zone 0; 1; 2 is upgraded, 75 s each | 54 to 57 / 414 to 946 | 296 / 282; 384 / 370; 147 / 47 | 6,373; 5,320; 5,807 | 45 to 57% |
| The gateways are upgraded | 119 / 858 | 106 / 18 | 1,598 | 65% |
| fb489efd, 30 s without a fault | 53 / 546 | 8 / 0 | 1,892 | 65% |
| Seven faults | 51 to 71 / 477 to 623 | 592 / 0 | 16,857 | 64 to 74% |
| A zone is cut off | 67 / 647 | 127 / 5 | 8,191 | 45% |

1. **The upgrade lost 717 leases and failed 934 calls.** It did not follow the documented steps, which restart one machine at a time and wait for health. The scenario restarts a zone every 75 s, and a fifth of the partitions already had only two copies,
   so many were left with one. The documented upgrade would have waited, perhaps without end. The scenario should wait for health; the target is not shown.
   Four of the 150 nodes had not registered 115 s after their restart, so the first `upgrade finalize` was refused, and a later one passed. The one whose log I read took 118 s to open 8.4 GB, and its neighbour 10 s for 7.0 GB. The cause is not known.
2. **The faults lost five leases, in the zone cut.** The cluster had not recovered from the upgrade: 221 partitions were degraded and 120 moving shortly before the run. Under load a third were degraded throughout, and the manager suppressed a node as flapping 72 times in about four minutes.
   So the health budget does not keep three copies when this many servers are starved, and evicts nearly as often as 0.2.0 did. Starvation, the rebuilds after the upgrade, the larger data and the commits since b3f90ee9 were not separated.
3. **Nodes now find the leader at once.** On all 75 servers, the first node registered 0.2 to 1.4 s after its log replay, against 6 and 10 s on the two servers read above. The start is now the limit:
   `main` began 9 to 28 s after the power's return, and the nodes registered after 18 to 69 s. I gave the machines back before this run's report was complete, so it has no figures of calls and no check.
