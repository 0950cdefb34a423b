# One caller's locks made a secondary run out of memory

Known from reading, and shown on real processes by a model tester of the known issues. On eight nodes with heaps of 256 MiB, one caller filled the lock budgets of three primaries that shared a secondary, which then exited.

**Cause.** Only a primary refused, and only by its own memory. A secondary cannot refuse a record.

**Fix.** A node whose retained memory is above 75% states a share in each pong: an eighth of what is free below its reserve. Its primaries refuse new leases, locks, leased keys and request ids of a caller that holds more than the least share
among the partition's followers. The share falls as the memory fills, so the sum stays bounded for any number of primaries and callers, and a caller that holds little is served.

Refusing every caller at one threshold would have let one caller stop the others. Evicting the secondary does not help, because its replacement needs the same rows.

**Limits.** The share arrives with the heartbeats, so a burst can pass it by that much. A node that is down, or that receives further replicas, [protects itself](learner_locks_exhaust_heap.md).

**Cost.** An optional field in the pong. A node with a smaller heap now limits its partitions.

**Test.** `SecondaryMemoryTest`.
