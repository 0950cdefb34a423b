# `snapshotIfExpired` repeated what the cursor covered

Found by a model tester of the feed. A reader that had 90 of 100 snapshot rows got all 100 again after its cursor had expired, and one that had 7 of a transaction's 10 puts got all 10.

**Cause.** The replacing snapshot omitted the rows up to one index. Inside a snapshot the cursor covers only the rows up to its bound, and inside a record only some rows of the next index. Both parts were dropped.

**Fix.** The snapshot keeps a list of covered ranges, each an index with a last row. A second expiry adds a range, and removes those that it contains.
A snapshot row has no ordinal, so a cursor inside a record also lists hashes of that record's undelivered rows. The batch has all of those, because a record is never split over frames, and a collision would repeat a row.
Listing the delivered rows would skip one instead.

**What cannot be fixed.** Expired history has the only trace of a removal, so no snapshot can deliver it. A row that release 0.1.0 wrote has no ordinal, so it cannot get the id that
release gave its change; [the options](feed-cursors.md#one-id) still stand. After a forced recovery the snapshot repeats all rows under their ids, because a surviving record below the cursor's index may differ from the one that the reader saw.

**Cost.** Such a cursor has format version 4, which earlier builds refuse, and 8 bytes per undelivered row of the record. All other cursors are unchanged. One that an earlier build saved inside a record still repeats that record's rows.

**Tests.** `FeedRulesTest.repeatsNoRowWhenASnapshotExpiresTwice` and `repeatsNoRowWhenACursorInsideATransactionExpires`.
