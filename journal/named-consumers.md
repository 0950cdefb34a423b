# Named consumers

The reference deployment has 60 consumers of 4,096 partitions. Their instances must share partitions, a replaced instance must
not move a cursor, and an operator must learn of a slow consumer before its history is deleted. The rejected options below
were counted, not built.

## Ownership

| Option | Cost for 60 consumers | Verdict |
| --- | --- | --- |
| A lock and a cursor in each partition | 245,760 leases, because a lease belongs to one partition | 20 times the application's leases |
| One record with the assignment and the whole cursor | 20 KB per commit, and every instance's compare-and-set conflicts | Rejected |
| 64 shards in the consumer's own partition, under one lease per instance | 3,840 locks, and at most 5 records per commit | Chosen |

No instance is a leader. Each lists the locks twice a second, computes its share from its rank, and releases or acquires the
difference. That happens inside `poll`, between batches, so a planned move repeats no change. A commit is a transaction fenced by
the shard locks; without the fence, `ConsumersTest` fails. After any coordination error the instance releases its lease and joins
again, which is simpler than determining which locks it still has.

A commit is itself a log record, which advances the cursor, which would cause another commit. A cursor that has passed no change
is therefore committed only every 3 s.

## Lag

The time of the last commit is not the lag: a slow consumer commits often. The age is the partition time of the first unread
record, but reading it in every partition would take 245,760 disk reads per `status`. Nodes first answer from memory with the
record count and the age of the archive file that holds the record. The client then requests the exact age in the 64 partitions
with most records, and wherever the file's age exceeds the warning threshold.

The `retention` setting alone would miss a byte cap that is reached first, so a node extrapolates its archive's age to the cap.
`ConsumerCommandTest` sees the warning before the loss under each limit.

With 60 consumers at different positions of 4,096 partitions, on three local nodes, `listStatuses` took 7.5 s and 4.7 s in two
runs, and `tenure status` 12.8 s with 4.6 s of CPU. The load average was above 100 on 32 cores. `status` therefore prints
consumer warnings last.

A reader uses whichever replica has the history, so the most favorable reply counts: a cursor is expired only if every assigned node
lacks its next record. Asking only the primary told operators to delete a consumer that could resume. The rows left in a snapshot are
unknown without a scan, so an unfinished partition counts as one record, and is reported separately.

## Wrong guesses

- An optional test of the Reactive Streams TCK reported no `onError` "within 10000 ms", which looked like a lost signal. 3,661
  repetitions outside the TCK lost none. TCK 1.0.4 negates its remaining time after the first poll, so the 20 ms poll interval had
  been the timeout.
