# A stopped waiter got the lock and blocked it

Known from reading, and shown on real processes by a model tester of the known issues. A waiter with a TTL of 10 minutes was stopped with its connection open, and then held the lock for that time.

**Cause.** The primary sent the grant to a poll that could be 10 s old. From then on the waiter may have it, so it must last until its deadline.

**Fix.** A poll older than 250 ms gets `Queued` instead. A running client polls again at once and receives the grant. Otherwise the grant was never announced, and the primary [releases it](absent-waiters.md) after 3 s.

The poll must carry a flag for this. The HTTP API sleeps after an early `Queued`, so its waiters would have missed every turn, also those of an earlier gateway.

**What no fix can change.** A waiter that stops within 250 ms of its poll looks like a holder that stops just after its grant. The same holds for an HTTP caller throughout its request: the one response that it gets
must be the grant or the end of its wait, and a grant that was written to its connection may have been read. It can bound that time with short requests and `keep_queued`.

**Cost.** One more poll per handover to a Java client that has waited for over 250 ms.

**Tests.** `announcesAGrantOnlyToARecentPoll` and `announcesAGrantToAnOldPollWhoseSenderWouldNotRepeatIt` of `HoldStateTest`.
