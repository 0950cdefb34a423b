# Feed starts, cursors and snapshots

Release 0.1.0 could skip or repeat changes in five ways without any node failing. Each was reproduced on real processes. The
rejected options were reasoned about, not built.

| Fault | Cause | Now |
| --- | --- | --- |
| A reader from `earliest` skipped expired history | Its cursor stored "earliest", which each resume resolved again | Opening resolves every start to an index |
| A mirror kept deleted keys | A resumed snapshot left changes beyond its last page to later pages, and no page shows a removal | Every delete and lock end since the start is delivered |
| A cursor skipped changes under another prefix | It did not store its filter | It does, and refuses a wider one |
| Orders were shipped again after a snapshot | A row's id differed from that of its change | Both have the row's id |
| A slow reader got a range twice | A node rewound it once per dropped frame, and frames cached for another reader made it live again in between | One rewind per partition |

## Starts

Resolving every partition at open costs availability: a new reader fails if one partition is down for the call timeout. Resolving each
partition at its first use would avoid that, but a cursor saved before then is again a start that moves.

A resolved start helps only if it is saved. Iteration, the publisher and HTTP therefore begin with an empty batch, which a loop that saves
each cursor saves by itself. `poll` does not, because programs and our own tests take the first poll's result for changes, and a caller that polls has
`cursor()` at hand.

A snapshot now reads each partition's log from its start, so it must finish within the retention. Remembering which rows a reader
may have applied would need state on the nodes, or a cursor of unbounded size.

## One id

| Option | Verdict |
| --- | --- |
| Store the ordinal in each row | Rows of 0.1.0 have none, and their records expire |
| A second id method | Existing programs stay wrong |
| Partition, index and a hash of the key | Short, but it changes the ids of rows as well as of changes |
| Partition, index and the key, as rows already had | Chosen. A record writes a key or grants a lock at most once |

The chosen id had two limits, both seen on real processes. A restore wrote each key again, which changed every id. And a put that 0.1.0 delivered as `0.2.0` was
`0.2.kb3JkZXIvMQ` after the upgrade.

| Ids through a restore | Verdict |
| --- | --- |
| Restore the versions too | An output that keeps each key's highest index would skip the restored value |
| An internal key with each key's origin | Doubles the rows, and a snapshot must join them |
| The origin in the lease id field, which a restored key never uses | Chosen: no new field in any row, and it ends with the next write of the key |

No single id can be right for a row of 0.1.0. One of its readers stored the log's id, another the snapshot's, and the row has no ordinal.
After an upgrade of real processes, a put that 0.1.0 had delivered as `52.2.0` came again in a full snapshot as `52.2.kb3JkZXIvMg`, and not at all with `--snapshot-if-expired`.

| Ids through the upgrade | Verdict |
| --- | --- |
| Old records keep the old id for every reader | A new reader then gets two ids for one put |
| Guess ordinal 0 for an old row that shares its version with no other | Needs a scan of the partition, and can give a row the id of another change, so a reader could skip it |
| Old records keep the old id for readers that continue an old cursor | Chosen. It covers what such a reader applied but had not saved |
| An expired cursor continues with the rows after it (`snapshotIfExpired`) | Chosen as well: it is exact, and needs no id. It misses removals, so a copy of the store must not use it, and it cannot be the default |

## Epochs

A recovery from old disks can lose records that a reader has seen, so a position names its last record's primary epoch. Reading that record at
every subscription would add a disk read per reader and partition to each failover. Only a recovery loses committed records, and it always
skips indexes, so a node reads the record only if its log has a gap at or after it. A reader that waits ahead of a replica escapes
that check, so a committed gap ends all subscriptions of its partition. If retention has deleted exactly the cursor's record, only the index is compared.

Lag first checked only the index, so it showed a cursor as healthy that a reader could not resume. It now runs the reader's check. `status` measures one lower bound in place of all
consumers, which hid a higher cursor inside a gap. That bound now counts as expired whenever a gap follows it, and each consumer is then measured (`FeedGapTest`).

The epoch shares a byte with the position's flags, and indexes are stored as differences. 4,096 positions at up to 100 million records above a
restored base index of 2^50 take under 5 bytes each (`PositionCursorTest`); version 1 needed 9 there.

## Why the checks missed these

The simulated reader rolled its output back together with its cursor, as only a transactional output can. It always resumed with the
same filter, and its check accepted any start at or below the discarded history. No check compared ids between a snapshot and the log.
`MirrorEqualsScan` keeps the output across crashes and compares it with the store. Random seeds never overrun a node's window, and the
fan-out test had only one stuck reader.

## A replica that is not current reports missing history

`HistoryChecks.answerRequest` answers `HISTORY_MISSING` before it checks that its replica is current. I read that for a false `CURSOR_EXPIRED`, and found none. The answer describes only that replica, and carries its configuration.
A reader expires a cursor only when every in-sync member of the newest such configuration, and every other candidate, has given that answer. With the opposite order a learner would stay unresolved, so a cursor that has expired would time out as unavailable.

## Saving a cursor of 16,384 partitions

The suspect was `LazyCursor.toCursor`, which copies every position. **Wrong guess:** that took under 0.1 ms. A named consumer's commit took 26 ms, because its 64 shards are strided, so each shard's cursor had an array
that spanned all partitions, and selecting, comparing and encoding it copied that array five times. A cursor now holds only its own partitions.

| After a batch of 100 partitions, µs; three alternating runs in one thread | e9d0a023 | Now |
| --- | --- | --- |
| `cursor()` | 45, 83, 88 | 27, 24, 47 |
| `cursor().toBytes()`, which is 80 KB | 1,195, 1,157, 1,127 | 577, 605, 591 |
| Selecting and comparing 64 shards, and encoding those that changed | 26,615, 25,040, 26,266 | 1,076, 1,170, 1,374 |
| Merging 64 shards | 2,301, 2,138, 1,868 | 868, 519, 867 |

No format for deltas was added. A shard's cursor is 1.3 KB, and only shards with changes are stored, so a reader for which 80 KB per batch is too much uses a named consumer, or `selectPartitions`.
