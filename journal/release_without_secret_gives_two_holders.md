# A release by token gave a lock two holders

**Found** by a model tester of the known bugs, and again by one who checked recorded histories, where one run had 579 overlapping
holds. A caller read a lock's public token, released it, and got the lock 50 s before its holder's deadline.

**Cause.** Only renewed Java holds and HTTP callers that sent a header had a release secret. For any other hold, whoever released
it was taken to have stopped its holder. That was a documented condition, but it was the default.

**Fix.** Every hold has a secret unless its caller asks for `none`. The primary is unchanged: a release without the secret revokes
the lease. The Java client always draws one, or takes `releaseSecret(text)` for a handover between processes. The commands take
`--secret` or `TENURE_RELEASE_SECRET`, and print a random one with `--json`. Over HTTP the server chooses one and returns it.

A retry through another server must return the same secret, and only its hash is stored. So the server derives it from the
idempotency key and the path, with another hash than the request id. Whoever knows that key could get the secret by repeating the
request anyway. A wait of several requests has several keys, so its `wait_id` carries the secret.

**Rejected.** Storing the secret with the result: the log and the feed would carry it.

**Cost.** A program that releases by token alone stays safe, but its lock is free only at the deadline, and a shared lease is
revoked with all its locks. Holds from before the upgrade keep having no secret. An older server refuses a `wait_id` with a
secret, and the header `none`.

**Tests.** `HttpHoldTest.returnsOneGeneratedSecretToEveryAttempt` and `returnsTheGeneratedSecretOfAContinuedWait`,
`HoldRulesTest.freesAnUnrenewedLockOfAnotherClientOnlyWithItsSecret`, `DataCommandsTest.saysWhetherAReleaseFreedTheLock`.

**A side effect on the simulator.** `HttpLockActor` releases by token, which now only revoked its leases, so its callers hardly ever got a second grant. `RandomSeedVariantsTest` showed that: the variant
"A wait gets any grant of its lease" survived 800 seeds. The actor now asks for the secret `none`, which is its earlier workload, and 51 of 400 seeds catch the variant.

`foreign_release_gives_two_holders` is the same bug, found in a recorded history.
