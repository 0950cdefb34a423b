# Gets, value conditions and bounds in a transaction

## Problem

A model tester reserved 5 of 50 stock items from 32 threads. With `getAll` and `ifVersion` that ran at 201 orders/s with 5.7 conflicts per order, against 3,098 with
unchecked increments, which took the stock below zero. Beside transfers under one hash tag, `getAll` had a wrong total in 4 of 75 calls.

## What a retry returns

| Option | Verdict |
| --- | --- |
| Read the keys again, as a claim's retry does | Wrong: the transaction has usually overwritten them, so a get with a delete would lose its value |
| Store the versions, and find the values in the log | The log's retention is not tied to that of request ids, and an old row can predate it |
| Store the values, up to 64 KiB | Chosen. A larger read is refused before any effect, and the message names the remedy |

A transaction without changes has no request id, so its limit is 4 MiB, and a retry is simply another read. It uses the same operation: a read across partitions can
then use it too. It reads the latest rows and waits for their commit only, not for the whole log, unless it has conditions.

## Memory, found by reading the code

| Risk | Remedy |
| --- | --- |
| 128 keys of 1 MiB would be pinned before their size could be refused | `LoadQueue` drops a task's values once they exceed 4 MiB. The lengths remain, and decide the refusal |
| All changed sessions were one row, and a snapshot sends a row in one frame of at most 16 MiB. 256 clients with 64 KiB each would have blocked every rebuild | The row ends after 1 MiB. One client's stored values are limited to about 4 MiB, beyond which it is told to retry |
| The node keeps 4,096 results without a record, uncharged | A write that read a value always gets a record |

That refusal first named no limit, so the Java client did not repeat it: of 2,000 pipelined transactions that each got 64 KiB, 64 committed. It is now `buffer_memory`.

## The key of a failed condition

The result already had the condition's index, also in its stored form. An increment now gets an index after the conditions, and the client looks the key up
in its own request. So no format changed, and no key is stored twice.

## The command's bounds

`--min` and `--max` apply to the preceding `--increment`. One pair for the whole transaction could not bound a stock and leave a tally free.

## Figures

`tools/bench/JobCalls.java` against `tenure dev` (three nodes, 64 partitions, no TLS), on one idle VM with 32 AMD EPYC cores, one run. Medians in ms. The adapters' times include hexadecimal
values, and the command's the start of a JVM.

| Call | Java | HTTP | Go | Python | Command |
| --- | --- | --- | --- | --- | --- |
| Read 64 keys of 100 B | 0.80 | 2.1 | 3.8 | 2.8 | 786 |
| Read 64 keys of 60 KB | 5.8 | 28 | 110 | 87 | 939 |
| Compare, get and put 100 B | 1.2 | 2.6 | 2.6 | 2.7 | 691 |
| Compare, get and put 60 KB | 2.0 | 4.2 | 10 | 7.0 | 674 |

32 threads reserved 5 of 50 items, 40,000 times in each of eight alternating rounds. Unchecked: 19,400, 22,500, 21,900 and 20,800 orders/s. With `Bounds.atLeast(0)`: 21,700, 21,700, 21,400 and 21,600.
[Job attempts](job-attempts.md#figures) has the comparison of `factory`.
