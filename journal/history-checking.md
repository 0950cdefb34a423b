# Checking recorded histories

## Linearizability of hot keys

The search is OpenSearch's `LinearizabilityChecker` (Wing and Gong). Its artifact depends on the whole server; with everything excluded it needs
`opensearch-common`, `lucene-core` and the Log4j API.

The search is exponential in the number of concurrent calls. Under Zipf 0.99 the hottest key gets about 8% of the load, so a one-second stall at 17,500
operations/s leaves over a thousand concurrent calls on it.

| Option | Result |
| --- | --- |
| Search each whole key | Not run at scale: the search copies a bit set of the key's length at each step |
| Cut at instants without a call in flight | Not built: a stall has none |
| Our own check by versions alone | Fast, but nothing independent would confirm it |
| Sort by versions, and give the search windows of ten operations | Chosen |

Versions fix the order of writes and of reads that found a value. A read of absence or a failed condition names no version, and gets the earliest position
that real time allows. The search then decides each window, and one comparison of times joins the windows. A test compares this with the search over the whole
key on 2,000 random histories, and another requires that 2,000 histories of a correct register with unknown outcomes pass. The second found a false alarm:
after an unobserved delete, a failed `ifAbsent` was still ranked against the deleted value.

A put with an unknown outcome is identified by its value in a read or in the feed, and dropped if a complete feed lacks it. Without a feed the model lets it take effect more
than once. That can miss a violation, but cannot invent one.

## Late expiry

The time at which a client sees an expiry proves nothing, because the reader or waiter may be slow. So a violation needs a witness that the lock still existed, and the period counts
from the latest time at which the last renewal can have been logged. That renewal comes from the feed, since its reply may have been lost.
Only gaps that a slow or failed call overlaps are subtracted, so a period that a one-second failover restarts is still seconds late.

The simulator found two more checker bugs: the expiry of an unobserved put with a TTL was blamed on the previous write, and a leased key whose slot no change named was looked up in the wrong partition.

### A read of another key is no witness

One kind of witness was a prompt reply to the client that waited for the lock: it would have heard of its grant first. But an expiry can be
logged on time and wait for its commit while reads stay prompt ([audit](audit.md)).

| Option | Verdict |
| --- | --- |
| Ignore such a reply while a write is stalled | The first fix. Still unsound, because commits can stall while no write is in flight |
| Accept the reply if it is a write | Adds nothing: a write before the expiry is a witness already |
| Record each change's partition time | Not built. It shows a deadline that moved, but not a clock that lost time |
| Drop that witness, and add the waiter's last renewal | Chosen |

The deadline that a grant returns shows when the request that set it was first sent. If a complete feed has no period of that lease after the
expiry, that request was logged before the expiry, so the lock still existed when it was sent. Every witness is now a call that either
observed the lock or key, or was logged before its end.

Two tests changed. The "faulty" history of `detectsLateGrantToWaiterUnlessWritesWereStalled` was exactly a stall without a write in flight,
so its replacement requires that history to pass, and fails the same one when the write's index is below the expiry's. The faulty history of
`detectsPeriodRestartedByFailover` is unchanged; its correct one had a deadline that no 10 s lease could have had.

To compare strength, both checkers ran on the same simulated histories, with the simulator's own expiry invariant off:

| Defect | Seeds | Old checker | New checker |
| --- | --- | --- | --- |
| Every lease lasts 1 s too long | 300 | 287 violations in 105 seeds | 294 in 106 |
| A failover continues from the last record's time | 500 | 0 | 0 |

The second defect loses little more than the outage, which the checker must excuse. `LeasesExpireOnTime` catches it in true time.

## Grants that no call returned

The feed can show a grant that no caller saw. One slow or failed acquire used to exempt its lock for the whole history, which hid a
client that acquired twice without a wait ([audit](audit.md)). Now each such grant is matched with one call (`UnreportedGrants`):

| Call | Grants besides the one it returned |
| --- | --- |
| Without a wait: granted, or `LOCK_HELD` | None |
| Without a wait: any other outcome | One. A shared lease can end between the grant and the reply, so a refusal counts too |
| With a wait | One for each half period that it lasted, since it acquires again only after its lease has ended; one more if it failed |

The call must have started before the grant provably existed. The grant must precede the call's own token or, after a refusal, the token of an
acquire that started later. A call with an unknown outcome has no such limit, so its unused allowance can still hide a later second grant of that lock.

## Cost

The checkers run on one thread. The figure in docs/fault-testing.md took 62 s of CPU; the same history took 113 s at load average 110 to 170.
