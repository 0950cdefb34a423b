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
