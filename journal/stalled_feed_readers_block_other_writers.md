# Stalled feed readers get other principals' writes refused

Open. Found by running the script of [stalled readers](stalled_feed_readers_exhaust_memory.md) with further transactions and ten times the readers. With 700 stalled connections, another principal's transaction of 4 MB got 429 with a share of 0.

**Cause, by reading.** `FeedStream.canCopy` lets a stream with an empty socket take a large frame until the pool is completely full, but every share is 0 from 90% on. Stalled streams are closed after 2 s, and the next ones take their memory at once.

**Considered, not tried.** Requiring `hasMemory()` would keep the pool near 85%, but a healthy reader of many partitions is then over its share under any lasting pressure, and would wait without an error. A fix needs to refuse such a reader explicitly.
