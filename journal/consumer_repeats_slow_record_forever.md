# `feed --consumer --exec` repeated a slow record for ever

Found by a model that read the code, after [the same bug in the Python and Go clients](http_consumer_repeats_slow_transaction_forever.md).

**Cause.** An instance loses its lease when a batch takes over `processingTimeout`, and cannot commit that batch. Later batches shrink, but not below one record, and the command has no option for the timeout of 5 minutes.

**Fix.** If a batch is acknowledged after the default timeout, the instance's timeout becomes twice the time of that batch. This also covers Java programs. A timeout that the application has set stays as it is.

No timeout at all for `tenure feed` was rejected, because a command that hangs would keep its partitions.

**Cost.** The slow batch is delivered twice. An instance that hangs afterwards keeps its partitions for the longer timeout.

**Limit.** The timeout is not stored. A run that `--limit` ends right after the slow batch fails to commit it, and the next run starts with 5 minutes again.

**Test.** `SlowRecordTest`.
