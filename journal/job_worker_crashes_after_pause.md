# The example worker exited after a pause

**Found** by a model tester of the documented examples. `JobWorker` was paused while its claim was granted, and exited with a
stack trace and its job still queued.

**Cause.** A claim whose grant has ended throws `OutcomeUnknownException`, as may the commit, and the loop caught neither.

**Fix.** The loop reports the exception and continues. An unfinished job stays in the queue, and the machine's token check keeps
its steps from running twice.

**Cost.** None.

**Test.** `JobWorkerTest.claimsAJobAgainAfterAnUnknownOutcome`.
