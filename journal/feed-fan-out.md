# Feed fan-out

Sixty readers of every partition make the feed the largest flow. The aim: a record is encoded once,
and a node's work per reader and batch is a copy and a write.

## Which readers share a frame

Readers follow different partitions on a node: subsets, partitions still catching up, hot partitions
moved to a secondary. Grouping *readers* by their partition set would encode everything again for a
reader that differs in one partition. So the node groups *partitions* by their set of live streams.
A record is then encoded once per filter, and a reader gets one frame per group. Only the second
form was built.

Other choices, made by reasoning and not compared by measurement:

- Flow control is TCP's. Credits would add a packet per reader and batch. The reader suspends its
  silence timeout while it does not read.
- The window of recent batches is not a separate structure. Streams queue references to shared
  frames, and one whose oldest frame is 32 MiB behind drops them and reads the log.
- Index ranges are outside the compressed payload, so the client's event loop checks continuity and
  the consumer's thread decompresses.
- A snapshot reads the log up to each page's index before it delivers the page. The cursor then holds
  one key per partition in progress. Remembering every page's index would grow with the data.

## Catching up: a wrong guess

The first version made one log read and one frame per reader and partition, eight at a time per
node. It assumed that backlogs are few and long. The common backlog is the opposite: after a
failover, or between confirming the latest index and subscribing, every reader lacks a few records
of every partition. That is 60 × 1,024 reads, and each holds its slot for two round trips through a
busy event loop. The simulator's tests had too few partitions to show it.

The second version caches the last records of a partition while a subscription catches up. The first
read fills the cache, and the other readers join from it in frames that span partitions. Reads are
limited by expected bytes, so up to 128 short ones run at once. The two changes were measured
together only.

Three nodes, 1,024 partitions, 40,000 puts/s offered, 512 B values that are half random, uniform
keys. Sixty readers opened from latest, and each figure covers 6 s that start 2 s later. Lag runs
from the put call to the consumer. The 32-core machine had other work, with a load average of about
64 in the first run and 31 in the second, and the versions were not alternated. So only the order
of magnitude of the first comparison means anything.

| Version | Lag p50, ms | Lag p99, ms |
| --- | --- | --- |
| A read per reader and partition | 177, 144, 183, 142 | 18,219, 9,699, 9,895, 8,585 |
| Shared reads | 31, 37, 34, 45 | 79, 92, 139, 172 |

`FeedFanOutTest` pins the counts: 20 readers of 500 partitions that fail over cause at most 500 reads.

With `tenure bench --workload factory --scale 0.05 --data-scale 0.0001` on six nodes and 4,096
partitions, one run, lag p99 per second was 43 ms before a node was killed, 991 ms at its peak (when
the p99 of requests was 774 ms) and 45 ms five seconds after the kill.

## What 60 readers cost

The second run above alternated between 60 readers (2.4 million changes/s in all) and none.

| CPU per node, % of a core | No readers | 60 readers |
| --- | --- | --- |
| Event loop | 67, 66, 67 | 75, 74, 77, 71 |
| Encoder thread | 0 | about 2 |
| Process | 115, 104, 110 | 125, 115, 137, 110 |

## A second thread

At saturation with 60 readers, sending the feed was about 45% of the event loop, while the node's other CPU was mostly idle. With TLS, the
provider was already BoringSSL. Encryption with its copies is a third of the sending, and the kernel most of the rest.

A frame is now encoded whole, once, and the loop passes a reference per reader to a second thread that owns the feed's sockets. A node with one CPU
keeps them on the loop. `mixed-readers` on tmpfs, 16 cores of a machine whose other half ran another benchmark; three runs of 5 or 6 s each:

| Version | Plaintext, k/s | Feed lag p99, ms | TLS, k/s | Feed lag p99, ms |
| --- | --- | --- | --- | --- |
| On the loop (1452231) | 213, 247, 242 | 65 to 73 | 188, 205, 207 | 73 to 79 |
| A second thread (99a10fd, with the prefetch), alternated with the above | 233, 289, 274 | 406 to 881 | 249, 265, 290 | **2,100 to 3,750** |
| The loop pauses 1 ms per iteration while that thread is 15 ms behind (41cb073, 24 cores) | | | 229, 151, 224 | **880 to 9,400** |
| It pauses until the thread has caught up, at most about 5 ms (d8712ba) | 204, 306, 295 | 138 to 340 | 180, 169, 205 | 229 to 303 |
| The thread may also use the loop's CPU while that has spare time (0fca919), alternated with the above | 292, 285, 311 | 104 to 108 | 229, 196, 218 | 114 to 133 |

- **The first gain was partly false.** On the loop, sending had throttled the writes. Without that, the node committed more than it could send.
- **Wrong guess: a short pause restores that.** A closed loop answered with larger batches.
- **Wrong guess: a channel can change its read allocator.** Netty keeps the old one's handle, so both threads read into one buffer. A test of frame order caught it.
- TLS gained about 6% and plaintext about 20%, so the relative cost of TLS did not fall. Both CPUs are now busy, and each reader's copy must be encrypted.
