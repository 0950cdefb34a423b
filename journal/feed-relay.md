# Feed readers behind a gateway

A node encrypted and sent each change once per reader, also for the readers behind a gateway, which had a node connection each. The aim: a few times, whatever the number of readers.

## Designs

Only the last was built.

| Design | Verdict |
| --- | --- |
| The relay runs a `FeedService` on raw records that it gets with a credential of its own | It could serve any filter from one copy. But a gateway could then read everything, and would have to enforce prefixes, revocations and R7 by itself, with a second copy of the rules |
| The gateway catches a reader up with bounded subscriptions, and then attaches it | No new frame. But bounded reads share nothing, so a failover costs a read per reader and partition |
| The node marks on the shared stream where each reader joins | The reader's backlog is on another connection, so the two can overtake each other. On one connection, a slow reader blocks all |
| **The node hands off subscriptions that are caught up** | Each reader keeps its own connection, on which the node does all that it did before. The gateway only copies the frames of an ordinary stream, and returns a subscription on any doubt |

## Rules

| Risk | Rule | Broken variant |
| --- | --- | --- |
| A reader gets what it may not read | Only readers with an equal filter share, and only after the node has handed a subscription off on the reader's own connection. The shared stream has the credential of one of them | |
| A revoked reader continues | The node closes its connection, which ends it. It gets no shared frame while that connection is unread, or after 1 s of its silence | Serves a reader that the node cannot revoke |
| The two connections see different histories (R7) | The hand-off names the last record's epoch, which the shared stream must show at or after that index. A reader inside a record that the replica lacks stays on the node | Trusts a reader's history; replays an ended subscription; hands off a reader inside a record |
| A gap or a repetition at the hand-off | The node answers only with an empty queue. The gateway keeps 1 s of frames, cuts a range at the reader's index, and returns a reader that precedes them. The client still checks every range | Serves a position before its recent frames; hands off with queued frames |
| The shared stream is silent, while the readers hear heartbeats | After 600 ms all return to the node | A silent shared feed looks current |
| A slow reader | It returns as soon as its socket is full, and is handed off again when the node has no backlog for it | |

A node of 0.2.0 lacks the feature bit, so its readers stay as they were. Clients see no new frame.

Sharing by equal filter means that a gateway decompresses nothing, unless readers have different partitions or positions. A change is sent once per gateway and *distinct filter* that it passes.
Readers whose filters all differ gain nothing: 1,000 different lists of prefixes would need filtering in the gateway, and a credential that covers them all.

## 1,010 readers

`bench/feed-readers`: three nodes and one gateway of two cores each, TLS, 82 partitions, 25,000 puts/s of 512 B. Ten readers read everything, and the others one of 100 prefixes. Each has its own client and must get exactly its puts.
Each row is 10 s on 14 cores of a machine whose other cores were busy. The nodes took 2.6 cores without any reader, and that varies by about 0.1.

| Readers | Path | Lag p50 / p99, ms | The nodes' cores | The gateway's cores; live heap |
| --- | --- | --- | --- | --- |
| 10 + 100 | Direct, before the next section's changes | 71 / 144 | 3.16 | |
| 10 + 100 | Gateway, two runs | 70 / 137; 70 / 136 | 2.61; 2.68 | 0.27, 0.29; 24, 22 MiB |
| 10 + 1,000 | Direct | 75 / 159 | 3.10 | |
| 10 + 1,000 | Gateway, twice on one cluster | 94 / 186; 94 / 184 | 2.81; 2.73 | 1.01, 1.34; 95, 108 MiB |

An idle gateway has 12 MiB. So a reader costs it 2.5 ms of CPU per second and 100 KiB at 110 readers, and 1.0 to 1.3 ms and 90 KiB at 1,010, for three nodes. That is nearly all socket calls: each of a reader's streams has
ten writes and five heartbeats a second, so the cost grows with readers × nodes.

**The relay saves the nodes' CPU, but no CPU in all.** With 1,010 readers the nodes saved 0.3 cores, and the gateway spent over one. Use it where gateways have cores to spare, or the nodes' network is the limit.

## The first run collapsed

With 1,010 readers, the lag's p99 was 21 s through the gateway and 3.9 s directly. The three changes were measured together only. That run also had a profiler attached, whose start may have been the trigger.

| Cause | Change |
| --- | --- |
| Readers that had fallen behind shared reads only within a filter, so the nodes read the log 100 times | `SharedReads`. Each filter still scans the records |
| Each stream's progress was a frame of its own, sent to its whole group, so a group of ten got 25 more frames a second | Progress goes with the next batch |
| The gateway passed on five heartbeats a second to readers that it had just sent a frame | It drops those |

## A gateway's loss

`failover` kills the readers' gateway. One run each, beside a build that used every core; every reader got exactly its puts.

| Readers | Longest lag |
| --- | --- |
| 10 + 100 | 2.3 s |
| 10 + 1,000, all moving to one gateway | 28 s |

The second is slow because 6,000 handshakes meet a gateway that the same readers then load to 1.3 of its two cores, and because the nodes scan the backlog once per filter and position, partly on the event loop.
Indexing a backlog's records by prefix, as `FilterIndex` does for live ones, would be the next step.
