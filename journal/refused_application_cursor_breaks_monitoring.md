# A refused application cursor was stored

Found by a model tester of the feed. After a restore, a mirror's database still had the old cluster's cursors. Its instance was refused with `WRONG_CLUSTER`, and from then on `tenure status` and
`consumer list` failed, and `/metrics` had no series for any consumer.

**Cause.** When the reader refused the cursor, the instance committed its position before leaving, and that position was the application's unchecked cursor.
One such cursor then failed the measurement of its whole batch of consumers.

**Fix.** An application's cursor is stored only once a reader has accepted it, which covers the cluster, the filter and any later check. Repeating those checks before the resumption would have been a second list to maintain.
A cursor that is already stored [affects only its consumer](malformed_consumer_blocks_backup.md), and the next instance with a good cursor replaces it.

**Cost.** None.

**Tests.** `RestoredOutputTest.storesNoApplicationCursorThatItsReaderRefuses` and `UnreadableConsumerTest`.
