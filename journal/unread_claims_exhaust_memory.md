# Unread responses to claims took over 2 GiB

**Found** by a model tester who followed other testers' leads. 1,500 workers waited for jobs of 1 MB and stopped reading. The
gateway buffered about 850 responses.

**Cause.** The budget was checked at a request's arrival, and before a response only for reads. A claim that waits had passed the
first check.

**Fix.** A claim checks the budget before it encodes its value. The grant exists by then, so the refusal is `outcome_unknown` and
not 429. A repetition with the idempotency key gets the same grant; without a key the grant is released.

**Cost.** Under that overload a job can stay locked for its period without a worker.

**Test.** The claim in `HttpApiTest.stalledUploadsExhaustTheBudgetWithoutBlockingRenewals`.
