# A watch's first batch omitted a key that was being overwritten

Found by a model tester of [the earlier fix](watch_first_batch_omits_existing_key.md). Two threads overwrote a key of 600 KB, and about 3% of new watches had no row for it in their first batch.

**Cause.** A watch reads the log between its page of locks and its page of keys. Puts that the page will reflect were dropped only when the consumer decoded its batch, so they filled the queue's 1 MiB and forced a batch without the row.

**Fix.** Until its state is complete, a watch drops such changes before it queues them.

**Cost.** The event loop copies the other changes of that time once. Changes that the consumer does get still count, because the queue is bounded. So 1 MiB of grants, deletions or puts of rows that were already read also splits the state.

**Test.** `ReaderMemoryTest.putsTheWholeStateIntoAWatchsFirstBatchWhileItsKeyIsOverwritten` fails without the fix.
