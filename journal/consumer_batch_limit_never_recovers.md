# One slow batch left a Python or Go consumer with tiny batches

Found by a model tester of the clients. After one stall of 63 s, a consumer of 200 changes/s got at most two changes per batch, and its lag grew without an error.

**Cause.** [The fix for slow batches](http_consumer_repeats_slow_batch_forever.md) derived a limit from the one refused batch, and nothing raised it.

**Fix.** After a full batch that took under a quarter of the timeout, the clients reopen the stream with up to twice the limit, as the Java consumer does. From 30 changes on, they leave it to the server again.
Returning to the server's limit at once was rejected: a consumer with occasional slow changes would repeat a batch each time.

**Cost.** Up to five further streams after a stall, each of which rebalances the consumer's partitions. A raised timeout stays.

**Tests.** `test_consumer_raises_batch_limit_after_fast_batches` and its Go namesake fail without the fix.
