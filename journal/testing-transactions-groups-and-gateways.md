# Testing transactions across partitions, lock groups and calls without a session

A model that wrote none of these features used them as the docs describe, on 667a90eb. The cluster had three nodes with heaps of 1 GiB, two gateways, 16 partitions and TLS.
It shared two cores of a busy machine, so the times below are single runs and only compare with each other.

## Found

| Fault | Cause | Outcome |
| --- | --- | --- |
| One client sent 1,500 atomic reads of three 1 MiB values. Eight succeeded. 90 s after its exit a node still used 1.3 CPUs, and every further such read timed out | Steps had no deadline, so a participant evaluated all that their home had given up. Each retry added more | Fixed in 9c5ba15d. All 1,500 then succeeded through a gateway, and 100 such reads took 1.2 s instead of 14.3 |
| In an outage, Python and Go took one call timeout for each member to release a group: 42 s for 21 members and a timeout of 2 s | They continued after each failure | The release ends at the first failure. Parallel releases would free more, but Python cannot always start threads at exit |
| A client that did not read could queue 64 MiB of atomic reads for each node in a gateway, whatever its share | The gateway took every transaction's result for a write's, which it must deliver | It refuses results with index 0, and the pages of merged scans. Only the former has a test. The values that writes get are still limited only by the 64 MiB |
| An atomic read of a leased key and ten keys with 100 writes/s each took 1.6 to 12.7 s, and 59 ms without the leased key | A leased key cannot be locked, so T9 repeats its rounds | Fixed by [read locks](read-locks.md) |

## Tried without a wrong answer

| Area | Cases |
| --- | --- |
| Load with faults, 225 s, of which 55 s on c2709f49 | 9,400 transfers among 12 accounts, with atomic reads of the sum, and a counter for each caller that gets, scans and the feed had to show. Fenced updates, and 7,600 pipelined writes through gateways with gaps around the channels' 100 ms and 1 to 2 s, and values around 4 KiB and of 1 MiB. In 150 s also claims, TTLs that end during a prepare, and ordered writes and a release behind intents |
| Its faults | A kill of one and of all nodes. Pauses of one node, two nodes, a node with the manager, one or both gateways, and the client. A gateway's kill and SIGTERM |
| Restores into 5 partitions | A snapshot that started as a node was paused, a log whose writer was killed, and a time within the pause. Each had the right sum |
| HTTP and the command line | The limits on operations and bytes, each position of a failed condition, one idempotency key on five servers at once, a principal that lacks one key, and invalid lease ids |
| Groups | A revoked member, a closed client, a release in the callback, an end during a wait, a fork, 10,000 members, and Python and Go through two failovers and a paused gateway |
| Others | Cancelled transactions, a token revoked under calls through a gateway, and the commands of 0.2.0 on keys that transactions wrote |

Links between nodes were not slowed or cut, and no partition was unavailable by itself for longer than a failover.

## Slow, but right

- Transactions on the same four keys commit at 65 a second, in bursts of 2,000 and of 6,000. The same client's other writes waited up to 8 s behind such bursts.
- Through a gateway and a proxy of 300 kB/s, a put of 1 MiB takes 8 s instead of 3.5, because the client reconnects during its upload. The client of 974cac74 does the same.
