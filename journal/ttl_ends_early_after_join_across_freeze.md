# A TTL ended at once when a replica joined across a freeze

Found by a model tester of the core. Learner C's answer was in transit while both members were frozen. A put with a TTL then returned success, and 0.2 s later its key was absent.

**Cause.** Only required members confirm the time from which a TTL is counted. C joined on its answer from before the freeze while the put was uncommitted, and its next acknowledgement raised the time past the deadline.
A lease is safe there, because its reply states the time left at its commit.

**Fix.** A learner joins only on the answer to an append that is no older than the last such write. A partition with continuous TTL writes would then admit no learner, so those writes also wait while commits wait for one.
Only completed confirmations count, so retries at a blocked partition do not delay the join that unblocks it.

Replacing C's time with each record that sets a TTL was rejected: a heartbeat that C answers before that record arrives also raises the time.

**Cost.** A write that sets a TTL can wait for a joining learner, like a commit: for 60 ms plus the learner's delay, at most once in 2 s.

**Tests.** `TtlJoinTest`, with a broken variant for each half of the fix.
