# Queued batches timed out one after another

Found by a model tester who followed up leads from reading. In an outage, five large asynchronous batches with a call timeout of 2 s failed after 2, 4, 6, 8 and 10 s.

**Cause.** A batch's timeouts started with its calls, and nothing limited its wait behind earlier batches.

**Fix.** When its turn comes, a batch or a delete by prefix fails without a call if it has waited for a call timeout in which no queued write succeeded. A plain timer would fail the batches of a healthy bulk load, which may wait for minutes.

**Cost.** A batch for healthy partitions now also fails behind one that stalls for a whole timeout. One that gets its turn just in time can take twice the timeout.

**Test.** `BatchTest.failsQueuedBatchesAfterOneTimeoutWithoutProgress`.
