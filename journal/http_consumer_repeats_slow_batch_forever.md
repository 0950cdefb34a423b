# A slow Python or Go consumer repeated its first batch for ever

**Found** by a model tester of the HTTP API and its clients. With 2.1 s per change, the same 30 changes arrived every minute, and
later ones never did.

**Cause.** The server ends an instance whose batch takes 60 s. The next instance started with the same batch size, and the clients
offered no option for it.

**Fix.** After a refused acknowledgement of a slow batch, the clients reopen with a batch that takes a quarter of the timeout at
the measured rate, and with a timeout of at least two changes.

**Cost.** The first slow batch is still delivered twice. The limit at first [never grew again](consumer_batch_limit_never_recovers.md).

**Test.** `test_consumer_shrinks_batch_that_outlasted_its_timeout` and its Go namesake.
