# Write order (R22)

## The problem

Release 0.1.0 kept pipelined writes in order only because TCP does. Any retry broke that. During one sync of 1.5 s a stalled partition
refused puts, the client retried them after a backoff, and newer puts went ahead: 149 acknowledged puts of 1 to 149 left 95. During a
drain, a delete of an absent key lost its reply and was evaluated again after the put that followed it. Neither needed a failed node.

The checks missed it because they asked only for linearizability, under which pipelined calls are concurrent and any order is valid.
The promise of order was tested with scripted nodes on one redirect, and excluded failures.

## The design

Each ordered write names the client's previous incomplete write to the partition. The primary decides at one point, `WriteAdmission`, after
every queue and after deduplication, so no backlog, priority lane, parked call or row load can break the order. It compares two numbers with
the highest ordered sequence that has a record: the predecessor may not exceed it, and the write's own sequence may not be below it.
The primary holds no write for its predecessor; it refuses the attempt, and the client sends it again.

The hard case is a write that changes nothing. After a failover the new primary cannot tell it from one that never arrived.

| Option | Verdict |
| --- | --- |
| One write in flight per partition | A round trip and a sync per write |
| Order only in the client: after a refusal, hold later writes | Later writes are already on the wire |
| Refuse a successor until the client has the predecessor's reply | A pipeline of absent deletes or failed conditions gets one round trip per write |
| Answer the retry with "no effect, result lost" | A planned handover would fail calls that succeeded |
| A record for every write | Every lost compare-and-set and `tryAcquireLock` costs a sync, even from a blocking caller |
| **A record when a successor arrives** | Chosen. The node keeps its last 4,096 unrecorded results. A miss costs a resend, never the order |

These were compared by reasoning; only the last was built. Its cost is a record without effects for each failed condition that has a concurrent
successor from the same client, also from another thread.

A write that ended in `OUTCOME_UNKNOWN` may still be on its way to a primary whose clock was frozen. A later write with a record blocks it, but a
delete of an absent key would not. So after an unknown outcome the client asks for a record until it has got one. The first version asked only in writes above the
highest unknown sequence. But a release times out after one lease period, so it can end before the writes that precede it: in a put, a delete and a release, the abandoned put
landed after the acknowledged delete. Now every write of the partition asks.

Recorded refusals also count towards the request table's budget. Before this design only an idempotency key's one result could be a refusal, and the estimate counted only that.

## Keeping the pipeline

- A write with a predecessor joins the queue of row loads if that is not empty. Without this, the 700 writes of
  `WriteOrderTest`'s calm pipeline needed 699 retries; with it, none.
- After a refusal, the client holds new writes until those in flight have been sent again. Otherwise each new write follows a refused attempt, and
  a busy pipeline sends everything twice for as long as it stays busy: 505 retries for 500 writes, long after the stall had ended.
- Releases are ordered, so a release can now wait behind bulk writes to its own partition. It still passes those of other partitions. Renewals
  and the HTTP API's unrelated callers are unordered.
- An asynchronous batch starts 1,024 calls at a time, so a later write could precede the rest. Making it wait for the whole batch would stall
  every lock of a client during a bulk load. Instead the batch's remaining calls of that partition get a window of their own, and the write waits behind them.
  Starting them all at once was simpler, but started their timeouts too: with a timeout of 3 s, 40 puts after a batch of 1 GB made the batch fail, which alone took 9 s and succeeded.

Under three times the closed loop's rate of uniform puts from four clients, on three nodes that shared two cores of a machine with a load average of 28 to 58, goodput was
90,000 and 57,000/s, against 65,000 and 146,000/s for 0.1.0. All four runs exceeded their closed loop's rate. That shows no collapse from resends, and is too noisy to show more.
