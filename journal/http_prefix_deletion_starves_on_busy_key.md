# One busy key stopped an HTTP delete by prefix

Found by a model tester of [the conditional deletion](prefix_deletion_deletes_later_put.md), which caused it. Through a gateway 40 ms from the nodes, one key that was incremented 500 times a second made the deletion fail after 19 s, with 1,501 idle keys left.

**Cause.** The gateway deleted only versions that it had read, and tried again with the newer one. A key that changes within every round trip always conflicts.

**Fix.** After three conflicts the key is deleted without a condition, with a deadline 2 s after the last check of the caller began. Skipping it would leave a key that existed throughout the call, such as a counter.

**Condition.** Deleting such a key means deleting a version that nobody has read. So a write to it within 2 s after the caller has left can be deleted.

**Cost.** Three more round trips for a page with such a key.

**Tests.** `PrefixDeletionTest.deletesAKeyThatIsOverwrittenAfterEveryRead` and `startsNoUnconditionalDeleteLongAfterItsCheckOfTheCaller`.
