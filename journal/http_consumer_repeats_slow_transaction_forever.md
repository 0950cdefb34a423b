# A Python or Go consumer repeated one large transaction for ever

**Found** by a model tester of the clients. A transaction had 100 puts, and the application took 0.7 s for each. The batch arrived three times in 200 s, and the next put never did.

**Cause.** [The fix for slow batches](http_consumer_repeats_slow_batch_forever.md) asks for fewer changes, and for the time of two. The server never splits a record, so the same batch came with the same timeout.

**Fix.** The new timeout is twice the measured time of the batch's largest record. Changes of one record have the same partition and index.

**Cost.** A consumer that hangs after such a batch keeps its partitions for that longer timeout.

**Tests.** `test_consumer_shrinks_batch_that_outlasted_its_timeout` and `TestConsumerExtendsTimeoutForChangesOfOneRecord`. The earlier tests' changes all had one index, and now have distinct ones.
