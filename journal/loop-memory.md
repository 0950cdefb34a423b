# The loop's allocations and cache misses

## Problem

At 30,000 operations/s per core only the renewals missed the limit of 10 ms, lock cycles ran at 0.8 of Valkey's rate, and 4,096 partitions at two thirds of the rate of 82.
New profiles of 9adb162a were as flat as the earlier ones. Two costs are spread over all of their frames:

- **Allocation sets the p99.** A `cpuid` takes 6.75 µs on these virtual machines, and ZGC makes the loop run one for each compiled method after [each change of phase](loop-tail.md#what-a-collection-costs). So a stall of 5 to 6 ms is about 800 methods.
  No option shortens it, and its frequency follows the allocation rate. A call allocated 2.2 KB on the loop, and 0.7 KB on the write-back's and the feed's threads.
- **A backlog is evaluated from memory, not from the CPU's cache.** With 16,384 lock operations in flight, a call's objects are evicted between its arrival, its evaluation and its commit. Frames that only wait for such a load had a third of the samples.
