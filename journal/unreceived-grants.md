# Grants that their caller never receives

## An acquisition that outlasted a restart

After a kill of every process, a few acquisitions without a wait failed only at the call timeout of 30 s, although their partitions had served for 20 s. Each had committed
before the kill, and its lease had expired since. Its token may not be told (R7), so the primary answered `OUTCOME_UNKNOWN`. The client retries that code, and every retry
found the same stored result. A request that never arrived was the other suspect; `AcquireDuringRestartTest` showed that it was not affected.

| Option | Verdict |
| --- | --- |
| The old token with no time left, as without a restart | An HTTP caller would see a token that a lost history may have exceeded |
| Evaluate the request again | One request id would take effect twice |
| Stop retrying `OUTCOME_UNKNOWN` | A deposed primary's answer needs the retry |
| A final `STALE_TOKEN` | Chosen. The client treats it like any grant that ended before its reply: a wait acquires again, and any other call fails with an unknown outcome |

The checks missed it because the answer was correct, and the restart scenarios used leases of an hour.

## The benchmark's count of grants

An overloaded run reported one excess grant in the feed, while `tenure check` accepted the same history. The benchmark allowed a wait one unreceived grant per half period,
5 s in that workload. But a waiter that is absent for 3 s loses its grant and queues again; `LockGrantCountTest` shows two grants for one call in under 5 s.
That run's history was not examined, so this is the sequence that separates the two checks, not an observed one.

The benchmark now allows a wait one such grant per 3 s or half period, whichever is shorter. A call without a wait gets none by time, where it had one per half period.
That slack had hidden grants replaced after a restart, which are now recognized in the feed: an end and a grant of the same lock and lease in one record.

That version still excused more than the history checker. A call that found the lock held explained a grant, and a missed turn explained any grant, at any token.
The digests now also total the tokens, the grants from the queue and their releases. So a missed turn explains only a released grant from the queue, and the mean of the unreceived
tokens must lie within the calls that explain them. That is exact for one such call in a bucket. Matching every grant needs the history, which takes too much memory in a long run.
