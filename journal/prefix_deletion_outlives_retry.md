# An abandoned HTTP prefix deletion deleted later puts

**Found** by a model tester who checked recorded histories. A gateway was paused during a deletion. The caller disconnected,
repeated the deletion on a node, and put 6,000 keys under the prefix. The resumed gateway deleted 5,000 of them.

**Cause.** The gateway looked for a disconnection only before the start, and then scanned and deleted pages unconditionally and
without a deadline.

**Fix.** Each key is deleted on condition of the version that a scan saw, and between the scan and its deletes the gateway checks
that the caller is still connected. A flag would not do, because after a pause the handler can run before the I/O thread has seen
the closed socket. `Exchange.checkConnected` answers on that thread after a new poll. The deletes carry a deadline of 20 s from
the request's first byte.

**Condition.** A caller whose disconnection does not reach the server cannot be told from one that waits, so only the deadline
stops its deletion. Python and Go wait longer than that by default.

**Cost.** A deletion that takes over 20 s, including its wait for other listings, ends with `outcome_unknown`, and must be
repeated.

**Test.** `RequestAgeTest.noticesADisconnectionDuringAPause`; the conditional deletes have their tests in the client.
