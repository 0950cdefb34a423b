# One health model

## Problem

`tenure status`, the page and the metrics each derived health from the partition map, with different inputs. The map cannot show a dead manager, a moved-aside
store, a stuck move or differing settings. It also lists the last nodes to fail as up, because no witness is left to report them. So a rolling restart that waited
for `healthy` lost the managers' majority, and a total outage fired no critical alert.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What is `healthy`? | An empty list of problems (`HealthReport`). The command and the page render one JSON form, and the metrics count the list by kind | A verdict beside separate warnings, which is how the false greens arose |
| How does a rolling restart that changes a setting proceed, when differing settings are a problem? | Each kind says whether it blocks a restart, and `status --wait` waits for that | Reporting a difference only after an hour: the page would be green meanwhile |
| Who exports the verdict? | The manager leader, and a node only while it has no leader | Every node: each scrape would fetch every server's report from the leader, which is quadratic. Followers: they have no links, and said that all nodes were up |
| How does the leader tell a dead node from one that has lost only its manager link? | It runs if it shares an in-sync set with a linked node, which would otherwise report it | Probes: a manager's certificate cannot connect to a node. The price is a false `partitions_unavailable` if all of a partition's nodes are cut off from the managers |
| When is a move stuck? | After `rebuild_delay`. A large replica can take longer, so the text says what is known, and the alert waits 15 minutes | Any move: a rebalance would hide real problems for hours. Bytes received: a new report for one message |
| How are gateways found? | Each adds a report to its map poll, and the leader keeps it in memory | Registration in the managers' log: gateways are stateless, and would need a command to retire one |
| How are keys counted? | Two counters for each keyspace of the value log's index, and a background scan on request for rows outside it | A count in the replicated state: a put would have to read whether its key exists. RocksDB's estimate includes leases, requests and the index's journal |

The request rate was wrong because each partition's rate was rounded before the sum, and because a lock listing is one call for each partition. With 4,096 partitions and 20.0 puts/s, an
open page now shows 21 while its smoothing still falls from an earlier load.

## Times

One run on loopback, 4 nodes, 4,096 partitions and 2,502 locks, at load average 90 on 32 cores, so these are upper bounds. Median of 7 calls.

| Call | Time |
| --- | --- |
| `/v1/status` (276 kB); with no manager leader and two nodes dead | 64 ms; 52 ms |
| A batch of 1,000 locks; a hash-tagged search; a batch with 3,072 partitions unavailable | 282 ms; 23 ms; 78 ms |
| `/metrics` of a node; of a manager | 50 to 82 ms; 40 to 165 ms |
| From freezing the page's node to `unknown`, once | 4.2 s |

A screenshot during a failover showed 17 of 24 locks without a note: the note came from a later status than the listing. The listing now carries its own count of omitted partitions.

## Drills

`verification/check-runbook` keeps the rules' expressions and shortens only `for`. Its first results were void: Debian's Prometheus stores in a system directory by default, so parallel drills read each
other's series. A drill now also waits until no alert is active before it starts its incident.

With `--real-time`, once each, `TenureConsumerStalled` fired 250 s after a poison change, and `TenureConsumerHasNoInstance` 314 s after the instance had stopped.
