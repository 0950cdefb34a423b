# A releasing transaction delayed or suppressed `onLost`

Found by a model tester who followed up leads from reading. A holder was cut off and committed a transaction that released its lock. Its `onLost` ran 25 s after the next grant, when the transaction timed out.
By reading, an unknown outcome suppressed the callback, also if the hold had been lost in a pause before the transaction.

**Cause.** A hold is suspended while such a call is in flight, and reported no loss until the result. That is right for a refused renewal, which may only show that the release has committed. It is wrong
once the deadline comes, because the transaction may fail and the application then still relies on the callback. The simulator's check counted the holder as told once it had sent the transaction.

**Fix.** A suspension delays the report only until the usual time before the deadline. An unknown outcome is a loss: the callback runs, and the client releases the hold when it has returned.
A call that starts after the deadline first reports the loss. `releaseLock` on the holder's client shares this code.

One lock of a shared lease can now be lost alone. Releases of the lease's other locks therefore wait for callbacks only if the lease has ended, which keeps them in the write order.

**Cost.** `onLost` can run for a hold whose release did commit, if the answer was late or lost.

**Tests.** `HoldTest.reportsLossBeforeTheDeadlineWhileAReleasingTransactionHangs`, `reportsLossOfOneLockWhenItsReleasingTransactionHasAnUnknownOutcome` and `reportsALossThatPrecedesAReleasingTransaction`.
