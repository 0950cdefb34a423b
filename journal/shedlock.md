# ShedLock under stalls and interrupts

The provider made one blocking call for each of `lock`, `extend` and `unlock`, and passed ShedLock's test kit, which injects no fault. On real processes:

- After a stall of 5 s, `lock` returned a lock of 3 s that had expired, and two tasks overlapped.
- An interrupted `lock` left a key that nobody could release.
- After an `extend` that timed out but committed, `unlock` had an old version and did nothing.

Reading the steps gave a fourth: a failed `extend` with a shorter period can commit, while its caller still relies on the longer one. It now writes the longer period first.

## A whole period

ShedLock cannot tell a task that its lock is gone, so `lockAtMostFor` has to count from the return of the call.

| Option | Verdict |
| --- | --- |
| Refuse a lock that has already expired | A lock with 1 ms left is no better |
| Accept a fixed shortfall | Returns expired locks for short periods, and the kit asks for one of 2 ms |
| A large allowance, and a local timer that deletes the key | Expiry would depend on a live process and a commit |
| A small allowance in the TTL, and another write if the first took longer | Chosen |

The allowance grows only from the third write, and from the fastest write so far, so that one stall does not lengthen the lock.

One timely write was not enough. A primary that was frozen for 400 ms set the deadline on its lagging clock, the acknowledgements then raised that clock, and a lock of 3 s was gone
before 2.99 s. A lease's reply states its time left, but a put's does not, and the seeded runs have no freezes. So each step writes twice, and counts from the start of the write before its last:
that write's commit has corrected the clock. A time left in the reply to a put would save the second write, at the cost of a field in every put's reply; a get of the remaining TTL would still be a second call. Neither was built.

A lag longer than the whole TTL still ended the key with an extension's first write: after a freeze of 400 ms, extending a lock of 600 ms by 250 ms freed it while its task could still run.
Partition time never decreases along the log, so a step's first write now repeats the key's current TTL if that is longer, and only the second one shortens it. An unlock within
`lockAtLeastFor` remains one write. Its task has ended, and a second write would double the cost of each unlock.

A run of 40 seeds instead of 10 showed another overlap. `extend` deleted the key once the local clock said that the period was over, which on a fast clock is up to 9% early, while the
task still ran. It now deletes it only when the period must have passed.

## Unknown outcomes

Each acquisition has a unique value. After an unknown outcome the provider first tries its conditional write, and only then reads the key. The reverse order is wrong: a get can miss
a record that commits later, whereas a failed condition is reported only after the earlier records have committed. Steps run to their end in the background, so an interrupt ends only the wait.

`ShedLockTest` runs the real blocking provider on threads that take turns with the simulation, under seeded pauses, kills, partitions, lost and late replies, slews and interrupts.
