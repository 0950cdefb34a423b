# A repeated `restore --time` restored half a transaction

`restore_time_from_two_copies_splits_transaction` was found by an earlier review, and reproduced by a model tester. A restore from a later copy was interrupted,
and repeated from an earlier one.

**Cause.** The hash that ties the runs of one restore together ignored the log if a time was given. A record is dated before its commit, so a longer copy can have more changes before that time.

**Fix.** The hash includes each partition's number of restored changes. Checksums of the segments would have refused a backup that is still growing. The cost is one more pass over the log.

**Test.** `RestorePointTest.distinguishesCopiesThatDifferBeforeTheTime`.
