# Waiters that are no longer there

A waiter with a period of an hour gave up during an outage of 6 s. Its cancellation timed out, so it got the lock later and blocked it for the hour. The client repeated
a cancellation only while the lease was live, and it had just ended that lease itself. It now repeats every release until the lease must have expired. The checks
missed this because simulated leases lasted seconds, so the lock was soon free again.

That does not help a waiter that has exited, or whose principal was revoked. Only the server can. The options were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| A short period while waiting | At 3 s, 10,000 waiters renew 10,000 times a second, each a record. It does nothing for a shared lease |
| A record that confirms each grant | A second commit in every handover |
| Drop waiters that stop polling | Under overload, live waiters lose their positions and queue again, which adds load. A grant just after the exit still blocks |
| Keep the lock free until the first waiter polls | A new state, free but reserved, in every reader of locks and in the feed |
| Release a grant that was never announced | Chosen |

A grant from the queue counts as announced when its reply goes to an open connection. Otherwise the primary releases it 3 s after its last contact with that waiter, so
waiters that have long been absent cost one record each and no time. The 3 s start after the replies in progress have been sent; otherwise a stalled commit would look like an
absent waiter. A handover to a polling waiter has no timer and no extra record. The client's polls end with its wait, so that none is left open when it gives up.

At first this was only memory of one primary. A successor had to assume that every grant was announced, so a failover within those 3 s left the lock blocked for a period.
`AuthenticationTest` failed with that symptom at a load average of 145, where primaries move often. Its logs were lost, but simulated scenarios show the sequence.

| Option | Verdict |
| --- | --- |
| Skip a waiter whose poll's connection is closed | A live waiter would lose its position whenever its gateway fails, and a new primary knows no polls |
| A new effect that confirms a grant | A new kind in the feed and its filters |
| Mark the grant as provisional in its record, and replace it if the waiter returns | Chosen. R7 already replaces grants, and readers and checkers know that |

A grant is provisional if the waiter's poll has a closed connection, or if it has no poll and this primary has not answered it for 3 s. No primary announces it, so each may release it.
A waiter that is connected, or has just queued, costs no further record. A lock is still blocked for a period by a waiter whose machine dies with a poll open, which cannot be told from a holder
that dies just after its grant, and by one that exits between two polls if its turn and a failover follow within 3 s.

The first version did not count an answer to a closed connection as contact. A waiter whose connection was reset just after it queued then lost its turn at once, not after 3 s.
Seeds 9241433, 9260245 and 9274395 found that among 13,000, after 600 had passed. Such an answer counts again, and only makes the grant provisional.

A waiter that misses its turn queues again, so the history checker must allow it more grants. Allowing any grant for each 3 s of a wait would hide an acquisition that was applied twice.
It allows only released grants from the queue, and only those that precede the lease which the call returned.
Three random seeds then failed that check although the cluster was right. In two, a frozen primary set a deadline that had passed at its commit, and the wait queued again at once; the
frozen time since the last known commit now counts as time waited. In one, no reader received the record that replaced a grant, which only the call's lease id shows.

An HTTP waiter whose lease was revoked got its grant, failed to renew it and answered 404, which blocked the lock for a period. The node now releases that grant, unless an idempotency key
means that another node may have delivered it.

## One wait among several

A lock and a lease did not identify a wait. An HTTP request that timed out in the queue and was repeated under its idempotency key polled again, and got the grant
of a later request on the same lease: two callers with one token. A claim now has the index of its acquisition as its id, and polls and cancellations name it.

Deriving a grant's id from the waiter's row would have needed no format change. But a replica that replays a 0.1.0 record would then differ from one that had stored its result
before the upgrade, and the scrub would report that. So the grant's effect carries the id.

## Grants from before a restart

After R7 a lost history may have issued higher tokens than a grant that survived unannounced. The one place that sends replies without a record replaces such a
grant by a release and a new grant in one record. The claim id stays, so a second retry finds the new grant. If the grant has ended, no token may be told, and the outcome is unknown.

A client whose acquisition did not wait takes the token for the claim id, and a replaced token differs from it. Its cancellation then found no claim, so a grant that nobody waited for
blocked the lock for its period, or for as long as a shared lease was renewed. A claim is now found by its token too; both are indexes of its own records.

A wait that 0.1.0 queued has no claim id in its stored result. On real processes, its repetition after the upgrade took over the grant of a later request on the same lease, and
replaced that holder's token. Under an existing lease such a repetition now gets `OUTCOME_UNKNOWN`; a lease that the wait created has no other request.
