# Fenced writes outside the lock's partition

## Problem

In 0.1.0 the client read the key, checked the grant, and wrote if the key was unchanged since that read. This kept an old holder's
write from following a later holder's *write*. It did not keep it from following a later holder's *read*:

1. Holder 1 reads 5, passes the check, and is paused before it sends its put of 6.
2. Its lease expires. Holder 2 gets the lock and reads 5.
3. Holder 1 resumes. The key is unchanged, so its put of 6 commits.
4. Holder 2 puts 6. Both increments are acknowledged, and one is lost.

The same condition failed whenever anyone else wrote the key during those calls, so a live holder starved on a busy key.

**Why the checks missed it.** The promise was the weak one, "never after a later holder's write", and the history checker and the
audit tested exactly that. The history above satisfies it, and is linearizable for the key and for the lock taken separately. No workload
computed a written value from a read under a lock. Both checkers now require that no call which starts after the next grant misses the
write, and the random campaign increments counters under locks.

## Decision

The key's primary queues the write, then asks the lock's primary whether the grant is current, and holds back later calls that cover the
write's keys (R18). If the grant was current after the write was queued, every call that starts after the next grant arrives behind
the write. The rule uses no clock and stores nothing, and an unmodified get from Java, HTTP or the command line is protected.

The alternatives were compared in small exhaustive models with one key, and were not built.

| Design | Why it was rejected |
| --- | --- |
| Store the highest token with the key, and add a deadline for the write | A freeze of the key's primary defeats the deadline, and a token does not order a write against a read. Bounding the stored tokens needs a floor, below which the starving version condition returns |
| Raise the key's token on every read | Each get must carry a token, which existing HTTP and command-line gets do not. The raised token needs a log record to survive a failover, and can never be discarded |
| Commit each grant in the keys' partitions first | Safe, but an acquisition must name those partitions or use all of them, and waits for each |
| Skip the check if nobody else has used the key since the acquisition | Loses no update and saves two round trips, but accepts stale tokens and needs gets that name their hold. It can be added later |
| Answer the check under a read lease | Saves one round trip, but a frozen and deposed lock primary then says "current" after the next grant |

## What the models did not cover

| Question | Answer |
| --- | --- |
| One queue per key or per partition? | One per partition, which only conflicting calls enter. A transaction covers several keys, and one order among all of them cannot deadlock. A queued call can wait for the check of an unrelated key, at most for one timeout |
| Making every write of the partition wait | Simpler, but one distant or silent lock partition would then delay all of its writers |
| Conditions | The keys of a queued write's conditions count as its keys. Otherwise the next holder's delete could make an old `ifAbsent` true |
| Scans | They wait if their prefix covers a queued key, and then for the commit |
| The end of a lease | A release or revocation that can remove attached keys waits. A queued write that acquires or releases a lock blocks every call, because it can remove keys that it does not name |
| Expiry by TTL or lease | It does not wait. It is no call, and every call that could observe it does wait |
| The caller's own later writes | They wait whatever their key, so that R22 refuses none of them |
| Reads after the write is appended | Gets use committed state, and the next grant does not wait for this partition's commit. While a fenced record is uncommitted, a get of a changed key reads the latest row and replies after its commit, so later writes cannot starve it |
| Rows that are not cached | They are loaded during the check. The write leaves the queue only when it is evaluated, because a scan does not pass through the queue of loads |
| Checks and renewals | They never wait. Two partitions that fence each other would otherwise block until both checks time out. So a check does not see a queued transaction's release |
| A fixed timeout of 100 ms | With a round trip of 160 ms no fenced write ever succeeded in the simulator. The timeout is three times the smoothed latency of checks at that node, late answers included, from 100 ms to 1.5 s |
| A silent lock partition | Attempts fail at once, and one of them at a time is sent as a probe. Probes on a timer would cost traffic for every unavailable partition, used or not |

**A wrong guess.** The first version answered "current" at once for any committed grant that no appended record had ended. The randomized
state test rejected it: its model lets no lock read observe a state with an overdue lease, and committed state has one while a renewal or
expiry is uncommitted. The check now waits
for the partition's lease records when a committed deadline has passed.

## Measurements

Three nodes with 8 partitions ran on one machine of 32 cores, whose load average from other work was 25 to 50. The times are therefore rough.
The latency runs alternated between the versions.

| | 0.1.0 | R18 |
| --- | --- | --- |
| Increments lost, of about 100,000 per run | 1, 11, 0 | 0, 0, 0 |
| Median of a plain put, one at a time, in ms | 1.09, 0.99, 0.94 | 1.00, 1.01, 1.12 |
| Median of a fenced put in another partition, in ms | 1.55, 1.38, 1.38 | 1.38, 1.42, 1.53 |
| Fenced puts in 3 s, while 8 threads put the same key | 57, 194, 168 | 2,043, 1,873, 991 |
| The longest of those, in ms | 252, 165, 236 | 11, 14, 14 |

For the first row, 400 threads each held a lock and incremented a counter. Their process was paused until a second process had all locks,
and resumed between that process's first gets and its first puts. A resumption one second later lost nothing in three runs of 0.1.0.

An uncontended write is no faster than before: the client's two extra calls became a check and its confirmation between nodes.
`FenceQueueTest` and `GrantCheckTest` have a scenario for each clause, and catch 24 broken variants.

## Memory

A fence takes about 12 bytes of a request, but its check takes several objects in `GrantChecks` and `PrimaryReader`, and one transaction can have 127.
The limit of pending requests first counted only the frame. It now counts an estimated 384 bytes for each fence too.
