# `lock` permission read a value through a claim

`claim_retry_reads_forbidden_key` was found by a model tester of the guards. A principal acquired a lock, and sent a claim under another prefix with the same request id.
The response had the value of the key with the lock's name.

**Cause.** A repeated claim returns the present value of its key. It took any recorded grant for its own, and only the claim's prefix had been authorized.

**Fix.** `ClaimEvaluator.repeatClaim` refuses a grant whose name is outside the prefix. Other repetitions return only stored results.

**Test.** `HoldStateTest.refusesAClaimThatReusesTheRequestIdOfAGrantOutsideItsPrefix`.
