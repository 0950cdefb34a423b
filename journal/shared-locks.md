# Shared locks and permits

A model that evaluated Tenure as a user could not limit a furnace to eight jobs, or let readers share a recipe. It built both from parts: eight slot keys with claims, and a gate lock with
a lock per reader, which the writer polled with a listing. The second was impossible in Python. `LeaseIndex` threw on a second grant, a release served one waiter, and snapshots had one row per name.

## Decisions

The options were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Two features or one | One: a weight of a capacity. "Shared" is 1 of 10,000 | A read-write lock beside a semaphore: two queues and two sets of rules |
| What an exclusive request is | Capacity 0, which takes the whole lock whatever its permits | Weight equal to the capacity: a maintenance job would have to know the furnace's size, and old clients state none |
| Whose capacity counts | That of holders and waiters | Only the holders': behind an exclusive holder, waiters with 4 and 8 permits would queue, and one would have to be refused at its turn |
| Its refusal | `CONDITION_FAILED` | `LOCK_HELD`, which `tryAcquireLock` and the Python and Go wait loops would take for contention and hide |
| Several waiters fit at once | One record each, since the token, the store key and the change id derive from the index. The releasing record serves the first, and `QueueAdvancer` the rest, 128 per commit | One record for all: equal tokens, and a record of up to 10,000 effects |
| Old feed readers | Bit 64 in the effect's code. They skip an unknown code, and a filter's bit for the exclusive kind selects both | Five new effect kinds. Each needs a bit in the filter, so every saved cursor and consumer with "all kinds" would have become narrower than the default and been refused |
| Old snapshots | Listings omit shared locks unless the request has a flag | Showing the oldest grant: an old mirror would get a row whose end it never sees |
| Due holders | An ordered set by a lower bound of the deadline, corrected when a grant reaches the front | A scan of the holders in each call, which is quadratic while many expire. Reordering at each renewal, which every lease would pay for |

The follow-up grants run at the end of the loop iteration, not inside the evaluation, which therefore needed no re-entrancy. A failover can fall between them, so a new primary checks every contended lock.

## Wrong guesses

- The design review said that it suffices never to divide a name's grants between snapshot pages. But `cursorAfter` can stop between two rows of one page, and the bound was a name, so a resumed
  reader lost the other grants. The bound now has a token (cursor format 5).
- The check time was first a field of `Claim`. That raised every exclusive lock's memory by 16 bytes, and `RetainedMemoryTest` fitted 8,007 locks where it needs 8,192. It is now in `SharedLock`.

## Measurements

One machine of 32 cores, three nodes. `docs/locks.md` has the times of each interface.

| | Exclusive | Shared | Ratio of cost |
| --- | --- | --- | --- |
| Cycles/s of 512 callers, four alternating rounds after a warm-up | 80,593; 87,768; 87,570; 88,889 | 80,410; 79,329; 81,777; 83,922 | 1.00 to 1.11 |
| `StateBenchmark`, primary, ns per call, beside a `factory` run | 2,181; 2,441; 2,098 | 2,675; 2,411; 2,115 | 0.99 to 1.23 |
| The same with 9,900 other holders, on the idle machine | 1,498; 1,479; 1,498 | 1,868; 1,862; 1,887 | 1.25 to 1.26 |
| Its secondary | 627; 624; 595 | 912; 913; 914 | 1.45 to 1.54 |

So the whole call meets the target of 1.2, and the state's part of it alone does not: two tree insertions cost 0.3 to 0.4 µs. A queue of 100, 1,000 and 10,000 shared waiters was granted in 18, 54 and 254 ms.

For `factory` at a tenth of its scale, three alternating runs of 18 s took 130, 127 and 128 s of the nodes' CPU before the change, and 133, 134 and 118 s after it. That shows no difference
beyond its noise of about 6%; a longer `StateBenchmark` ran beside the later commit, on other cores. An exclusive lock's call in that benchmark took 2,142 to 2,584 ns before, and 2,098 to 2,441 ns after.

With the commands of 0.2.0 against a cluster with shared holders, the feed, a snapshot, a watch and `lock list` showed only exclusive grants, an acquisition was refused, and a cursor file of 0.2.0 resumed in the new release.
