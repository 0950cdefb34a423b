# Request deduplication

## Problem

R10 needs the original result of every write that a client may still retry, across failover, restart
and snapshot. 12,000 clients spread 90,000 writes/s over 4,096 partitions, so nearly every write is the
only recent one of its client in that partition, and trimming by `firstIncompleteSequence` frees almost
nothing. Over 90 s that makes 8.1 million (client, partition) sessions: about 162,000 per node, with
three replicas on 150 nodes. A pipelining client is the opposite case, with thousands of results in
one session.

## Decisions of 0.1.0

- **Memory.** A session keeps (sequence, index) pairs in one sorted `long[]`. A put's result follows
  from its index; only other results are stored, in the record and in the session. By object layout, a
  session with one result takes about 120 B, or 20 MB per node at that scale.
- **Storage.** One row per session would double the store's puts and add a delete for each. Instead, the
  sessions changed since the last write-back form one row, which is deleted when all of them have
  expired.
- **Expiry.** A session lasts 90 to 100 s of partition time after its last write. Only applying a record
  expires sessions, so replicas agree and an idle partition needs no timer.
- **Refusals.** After attempt n > 1 is answered without a record, the node blocks lower attempts for 90 s.
  This is not replicated, because an attempt names one primary epoch. The table belongs to the node, so it
  survives if serving stops and resumes in the same primary epoch. When it is full, the reply is
  `OVERLOADED`, which promises nothing about earlier attempts.
- **Bound.** Past the node's budget, a partition above its equal share refuses bulk writes. A plain node-wide limit would never
  recover, since only records expire sessions; so a write that would trigger expiry is admitted.

## Wrong guess

The first version kept sessions in a `LinkedHashMap` in order of last write. The session lookup had 19%
of the profile's samples with 4,096 partitions, so an open-addressing map with a sweep every 10 s was
expected to be clearly faster. The event loop's µs per put went from 4.45, 5.49 and 5.06 to 4.68, 4.41
and 5.51 (method in `state-cache.md`), which is within the noise. It stayed because it saves a map node
and a boxed key per session.

## Many clients in a small heap

400 clients that wrote 12,000 times a second to 4,096 partitions filled the request ids' budget of a 700 MiB heap after 80 s, and 27 to 40% of their puts were refused. A session took about 150 B, and one caller's
ids refused everybody. The options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Keep ids for 40 s | Safe, because of the discard floor, but idempotency keys are promised 90 s |
| Immutable generations of encoded sessions | About 22 B per write, but a lookup needs an index over all of them, and R10's trimming changes |
| Rounded clocks in slots of 32 B | A floor that is rounded up refuses new calls after a frozen primary |
| **Slots of 40 B for sessions with one ordinary result** | Chosen. The stored rows and the rules are unchanged, and any other session is still an object |

A packed session is charged 64 B, on the primary to its caller. A refused retry is charged too, instead of counting against a limit per node.

Only a record discards ids, so an idle partition kept them, and its callers' charges, for ever. A primary with over 2 KiB of them now appends one empty record when they are due.
