# A resumed gateway renewed the lock of a dead worker

**Found** by a model tester of the HTTP API and its clients. A worker waited through a gateway that was paused, got the lock
through another, and was killed. The first gateway resumed, and the lock of 10 s ended 17.2 s after the kill.

**Cause.** The abandoned copy of the wait saw the grant, and renewed the lease with a new deadline before it looked at its
connection.

**Fix.** Every renewal of a wait first checks on the I/O thread that the caller is connected, and that the request arrived at most
`wait_ms` plus 3 s ago, which covers a disconnection that a proxy hides. Its deadline is fixed before that check. Without a
renewal, the response states the time that the grant had left.

**Cost.** A grant that is delivered over 3 s after `wait_ms` has less than a full period, so its caller renews at once.

**Later.** R13 then ruled out the time left of a poll, and such a grant got `valid_for_ms` 0, although its lease had most of a period left. The arrival is known only to 2 s, so a stall of 1 to 3 s
beyond the wait sufficed. The request now remembers the deadline of its acquisition and of each renewal during the wait, which R13 allows, and states the latest.
Renewing anyway would bring the fault above back. `HttpFailoverTest.deliversAUsableGrantAfterAPauseBeyondTheWait` got 0 before.

**Test.** `RequestAgeTest.noticesADisconnectionDuringAPause` covers the check.
