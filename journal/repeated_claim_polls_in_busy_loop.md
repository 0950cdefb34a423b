# A repeated claim polled in a busy loop

**Found** by a model tester who checked recorded histories. A model tester of the clients found it too. A claim that had ended
with 404 was repeated with its key, and the server sent thousands of polls until `wait_ms` ended.

**Cause.** The recorded end of the wait and the empty result of a single poll were the same result. The primary answered each
duplicate at once, and the server polled again.

**Fix.** The primary answers a poll whose key has a recorded empty result with `NotFound`, which ends the request with 404. The
record is unchanged.

**Cost.** An older HTTP server answers such a repetition with `outcome_unknown`.

**Test.** `IdempotentWriteTest.tellsARepeatedClaimThatItsWaitHasEnded`.
