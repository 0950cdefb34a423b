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
- Of 35 broken variants, the history checker alone catches at most three. The others need the simulator's view of the logs, or a scripted schedule.

## Figures

