# A feed that keeps up

Two symptoms: at three times the load the feed was 21 s behind on [21 machines](fleet-campaign.md) and 40 s on [150 nodes](where-the-time-goes.md), and 60 readers with a backlog had never been seen
to catch up under load. They have different causes.

`bench/catch-up` starts the 60 readers of `factory` behind, on three nodes of two cores with TLS at 17,500 operations/s per core. The figures are medians of 10 s. Unless a table says otherwise they are from one run
on 14 cores of a machine whose other cores were busy, so only large differences count.

## Readers that are behind

| e9d0a023, 30 s behind | Caught up | Others' get / put p99, ms | A node's feed threads, cores |
| --- | --- | --- | --- |
| Calm | | 3.8 / 4.9 | 0.27 |
| 82 partitions | After 34 s | Up to 27.5 / 40.2 | 0.57 |
| 4,096 partitions, starts spread over 10 s | Not after 40 s; the oldest record was then 61 s old | Up to 128 / 159 | 0.52 |

| Cause | Evidence | Change |
| --- | --- | --- |
| The pace allowed about 4.5 times the live rate, so the second CPU saturated | The allowance was earned in raw bytes and spent in compressed ones, and the token bucket came on top | Both count plain bytes. The whole feed may cost 1.6 times its live cost, or what the bucket allows, whichever is more |
| With many partitions nothing was paced | Each partition's gap was "short", and joining from the cache was free | A stream's whole backlog decides what is short, and cached records are charged |
| Readers drifted apart, and each chunk was encoded three or four times | A reader that hit a shared chunk stayed on that partition, one that read went to the end of its queue, and every fourth turn went to the single nearest reader, which then ran ahead alone | One order for all: the oldest record first. The nearest turn goes to the reader of the nearest group that is furthest behind |
| Live frames fell apart | Partitions became live in another order for each reader, so nearly each had its own set of streams, and its own frame | The common order leaves nested sets |

| Now, 30 s behind | Caught up | Others' get / put p99, ms | A node's feed threads, cores |
| --- | --- | --- | --- |
| Calm | | 3.2 / 4.3 | 0.15 |
| 82 partitions | After 44 s | Up to 8.1 / 10.7 | 0.32 |
| 4,096 partitions, starts spread over 10 s; calm is 12 / 14 | After 23 s | **864 / 1,167** for 20 s, then 81 / 50 | 0.35 |

The four changes were measured together only. `FeedFanOutTest` pins the pace and the count of reads.

**With 4,096 partitions the others' p99 misses its limit of three times calm, and was worse than before.** The nodes were 20 to 40 s old and still compiling, with 1.95 of their two cores busy, so the feed's part is not known.
A profile showed 6% of the loop in choosing the next stream and in counting backlogs. Turns are now a sorted map, and long backlogs are counted less often, but that has not been measured.
Nor has a backlog of 60 s, which at the rate above would take 88 s: the only such run had a load average of 180 beside it, so the nodes got less than one core each, 8 million calls failed, and the lag fell to about 5 s.

## The lag on many machines

It was not reproduced, because it needs those machines. The two suspects on the nodes cannot have caused it:

- **A window against the round trip.** The feed has none but TCP's, and a stream carried 0.5 MB/s, which is 2 KB per round trip of 4 ms.
- **The cache of recent frames.** At that rate, a 24th of `caller_memory_bytes` holds over a minute, so no reader had left it.

Both fleets fell behind at about the same load *per reader machine*: 20 readers of 50,000 changes/s, and 4 of 320,000. That is 1.0 to 1.3 million changes and 250 to 310 MB/s, through a tunnel that runs on the same four cores.
So the likely limit is those machines: their tunnel, or their CPU. The first needs more reader machines. The second is partly the client's, and grows with the partitions:
at 4,096 a frame has about as many ranges as changes, and each range cost three objects and three cache misses.

| The readers' process while it catches up on 4,096 partitions, samples per 100 of its consumers' | Event loops | Collector |
| --- | --- | --- |
| e9d0a023 | 65 | 33 |
| Positions in arrays (`PlainPositions`, `Advances`), and batches of 100 ms | 46 | 13 |

## One batch for all readers

With 49 readers or more, a node encoded a batch every 25 ms, and each stream sent its last four on every fourth tick. It now encodes one batch per 100 ms and sends it to all at once. A record waits as long as before,
but a reader gets up to four times fewer ranges, and one array is encrypted 60 times while it is in the CPU's cache. The lag's p50 / p99 went from 63 / 124 to 72 / 136 ms.
The feed's threads went from 0.27 to 0.15 cores, or 4.3 µs per operation. Other runs of e9d0a023 measured 4.8 µs, so the gain is not established. Encrypting from one shared native buffer would save at most the 6% of the
socket thread that copies, and was not built.

## Stronger compression does not pay

A node spends about 1 ns per byte and reader, nearly all of it in AES and the kernel, so only fewer bytes would lower that much. Frames of 128 KB with `factory`'s values, on one busy core:

| Codec | Size | Compression, ns per byte | Decompression |
| --- | --- | --- | --- |
| LZ4 | 0.50 | 2.3 | 0.21 |
| LZ4 HC, level 3 | 0.46 | 13.1 | 0.15 |
| Zstandard, level −1 | 0.46 | 3.1 | 0.52 |
| Zstandard, level 1 | 0.38 | 3.8 | 1.09 |

Zstandard saves a node 0.12 ns per plain byte and reader, and costs that reader 0.9. It was not built.
