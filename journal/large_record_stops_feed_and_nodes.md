# One legal transaction blocked the feed, and ended watched replicas

`large_record_stops_feed_and_nodes` was found by a model tester of the feed, and as `large_release_crashes_watched_nodes` by one of the guards.
A transaction released 124 locks with 1,023 keys each. Readers could never pass it, and a prefix watch made each replica exit in turn.

**Cause.** Each change repeats its record's index, time and principal, so 127,000 changes took 18 MB. Readers refused over 16 MiB of plain bytes, and a watch's push was an uncompressed frame.

**Fix.** Such a record is delivered. Readers accept 32 MiB of plain bytes, which exceeds the largest legal record's changes, and a push that would not fit a frame is compressed.
Keys and values are limited to 8 MiB, and LZ4 removes the repetition. Refusing the transaction was rejected: it breaks programs that work, and leaves committed records unreadable.
A client or gateway of an earlier release still cannot read such a record.

**Test.** `LargeRecordTest.fitsOneFeedFrame` and `fitsOneWatchPush`.

`large_release_crashes_watched_nodes` is the same bug, found by another model tester.
