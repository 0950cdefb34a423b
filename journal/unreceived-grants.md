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

## A duplicate of an HTTP acquisition

After a restart of all replicas, a retry gets a new token in place of one below the base index (R7). That is right for the Java client, which ignores the reply to an earlier attempt. An
HTTP caller may have received the first reply and be working, so a delayed duplicate ended its grant without telling it, and one call made two grants. The primary cannot tell the two cases apart.

| Option | Verdict |
| --- | --- |
| Repeat the old token | A lost history may have issued higher ones |
| Accept both tokens | The feed would show a fenced write after its grant's end |
| Replace unless the holder has renewed | Still wrong for the first third of a period |
| Never replace for a request with an idempotency key | Chosen. A caller that missed the reply gets `outcome_unknown` and the lease's id. The lock stays taken until it ends that lease, or for one period |

The polls and the cancellation of such a wait carry keys too, since they also replace tokens. The answer is a conflict, which no client retries. The replay of a wait that 0.1.0 queued under a shared
lease now gets the same kind of answer; as a failure, it was retried until the call timeout.

The audit counts `stale_token` from an acquisition as a violation. That is right for its calls: the error is documented only for an acquisition under an existing lease, which it never sends.
