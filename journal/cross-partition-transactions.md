# Transactions across partitions

## Problem

A transaction took the keys of one partition. Moving an order between two lines, or reserving stock of several items, needed one hash tag for all keys, and so one primary.
[The protocol](../docs/transaction-protocol.md) has the rules. This entry has the options, and what the model does not cover. [Backups](transaction-backups.md) have their own.

## Protocol

| Option | Verdict |
| --- | --- |
| The client coordinates, as in Percolator | Rejected: recovery needs a timeout on the client, and four clients would each implement it |
| Parallel commits, as in Sinfonia | One commit fewer before the reply. Rejected: every participant would check every fence, no record would hold the result for R10, an abort would need a durable marker, and any unavailable participant would block the keys of the others |
| Two-phase commit whose decision is the home's own write | Chosen: two commits in series, and deduplication, fences and results are those of a single partition |
| Reply after the resolutions | Rejected: a third commit in series. Calls wait for intents instead, and the result has no version |

## Decisions beyond the model

| Subject | Decision | Reason |
| --- | --- | --- |
| When a writer resumes | Once the resolution is appended. Readers wait for its commit | The writer's record follows it in the log, so a contended key is locked for one commit less. The model has one uncommitted record per partition, so only the simulator checks this |
| Length of a wait | `UNAVAILABLE` after 1 s, or within 100 ms behind an intent older than that | Waiting calls hold their caller's window and memory. Without a limit, one unavailable home would stop a client's calls on unrelated keys |
| TTLs | A key with an intent does not expire, so a prepare loads the rows of its puts too. A get of such a key waits even for a shared intent | The get would otherwise report an expiry that the transaction, which commits later, has not seen |
| Leases | Refused, except in a read without a fence, which repeats its two rounds | The end of a lease deletes keys and frees locks in one record, and must never wait |
| Claims | A claim waits for the intent on the job that it would take | Skipping the job would break the queue's order if the transaction aborts |
| Scans, watches and feed starts | They wait for the intents that they found on arrival | Otherwise they could miss an acknowledged transaction |
| Space | Only a prepare is refused | A resolution that is refused would block its keys for good |
| The public id | The decision's partition and index | The attempt's id changes with each retry, and no client needs it |
| The partitions in a change | Elias-Fano coding | A plain list of 128 partitions does not fit into a change's header |

## Found by tests

- The relay that bypasses a failed link between two nodes accepted only gets, and refused the steps of transactions.
- The simulator's total was wrong when it scanned keys with TTLs. That was the workload's error: a scan may omit a key that is due, before its expiry is logged. It gets such keys now.
- At first, a key that an intent only puts could expire, which saved loading its row. In one of 1,800 seeds a get then found no key, although a transaction had replaced it before its deadline.
  The feed had an expiry after that acknowledged put, and both invariants had been written to excuse it. They no longer do.
- Six of those seeds waited for the end of intents that a forced recovery had lost. That was the check's error: the simulator's log keeps such records.
- 1,500 concurrent reads of 3 MiB stalled a node with a heap of 1 GiB for minutes: 8 succeeded. The home charged their values beside the queue's reservation, and each refusal halved that reservation, so it admitted more reads.
  Participants then answered steps that had timed out. With one charge, no halving after a failure, and steps that expire, all succeeded in 14 and 16 s on a loaded machine. No automated test covers this.
- Of 35 broken variants, the history checker alone catches at most three. The others need the simulator's view of the logs, or a scripted schedule.

## Figures

`tools/bench/JobCalls.java` with `-Dcross-partition=true` against `tenure dev` (three nodes, 64 partitions, no TLS), on one idle VM with 32 AMD EPYC cores, at bd3e6a31. One call is in flight.
Each cell has the range of three runs' medians, in ms. The first run timed out before Go, Python and the large values.

| Call | Put | Puts in two partitions |
| --- | --- | --- |
| Java, 100 B, random keys among 100,000, three rounds per run | 0.68 to 0.88 | 1.82 to 2.21 |
| Java, 100 B, the same keys | 0.67 to 0.81 | 1.46 to 1.91 |
| HTTP, 100 B, before the gateway's code is compiled | 2.9 to 4.1 | 3.1 to 4.0 |
| Go, 100 B | 1.7 to 1.9 | 2.3 to 2.5 |
| Python, 100 B | 1.7 to 1.8 | 2.4 |
| Command, with the start of a JVM | 672 to 723 | 674 to 743 |
| Java, 1 MiB for each key | 7.3 to 8.0 | 14 to 16 |
| HTTP, 1 MiB | 9.7 to 9.8 | 30 |
| Go, 1 MiB, with the adapter's hexadecimal values | 34 to 35 | 63 to 69 |
| Python, 1 MiB, likewise | 17 to 19 | 64 to 66 |

The target was 2.5 puts. With random keys the nine rounds took 2.36 to 2.76, and their median 2.47, so it is met without a margin. With the same keys they took 1.98 to 2.55.
The difference is probably the prepare's load of a row that is not cached; it was not profiled. That load could overlap the intent's commit if the TTL were not part of the intent.
Large values take over three puts through HTTP and Python: there are two of them, and a transaction's body is JSON while a put's is raw.

| Java, 100 B | Result |
| --- | --- |
| A get; a read of 2 partitions; of 32 | 0.36 to 0.50 ms; 0.90 to 1.07 ms; 1.6 to 2.1 ms |
| Puts in 32 partitions | 3.1 to 4.1 ms |
| 32 threads, 2 of 100,000 keys | 9,300 to 11,500 transactions/s |
| 32 threads, 2 of 10 keys | 1,600 to 1,800 transactions/s, none failed |
