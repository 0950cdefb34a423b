# A timed-out transaction kept its lock

Found by a model tester of locks. Two nodes were paused for longer than the call timeout, and the records of acquiring transactions committed afterwards. Between 8 and 22 of 30 locks stayed held for
their whole period, and nobody had their secrets.

**Cause.** Only the reply has the id of the lock's new lease. A plain acquisition therefore continues its call after it has reported the timeout, and releases a late grant. A transaction
created its call elsewhere, without that `timeoutListener`.

**Fix.** `LockAcquisition` prepares both kinds of call in one place, and the transaction only supplies the operation. The holds that the same transaction releases
still leave their suspension at the timeout.

**Cost.** As with `acquireLock`, the call is retried for up to 30 s after its timeout, and the client's later writes to the partition stay behind it. The transaction can commit in that time, which its
unknown outcome allows. After a longer outage the lock still lasts for its period.

**Test.** `HoldTest.releasesTheGrantOfATransactionThatTimedOut`.
