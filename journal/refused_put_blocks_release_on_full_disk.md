# A put on a full disk held up deletes and releases

Found by a model tester of the core. The disks were below the reserve, and the primary paused with a put unanswered. The same client's delete and lock release then took 29.6 s.

**Cause.** The new primary refused the put at once. But an earlier attempt might have taken effect, so the client retried until the timeout in the hope of a definite answer, ahead of its later writes.

**Fix.** A refusal that will last ends the call. The outcome is unknown, as it was after the timeout, and R22 keeps the put from landing after the later writes.
Reporting `DISK_FULL` instead would need proof that the refusal followed deduplication and that no attempt of this primary epoch is still on its way. That was not built.

**Cost.** Such a put no longer succeeds if space returns within its timeout.

**Test.** `RetryTest.stopsRetryingOnAFullDiskAlthoughAnEarlierAttemptIsUnanswered`.
