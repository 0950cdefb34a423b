# Memory and disk growth

After 30 minutes of `soak`, resident memory and disk use were still rising. To reach every limit within minutes, `factory` ran at
52,500 operations/s on 200 MB for 14 minutes at 73b5daa, with `retention_bytes`, `state_memory_bytes` and `row_cache_bytes` of 64 MiB and a
checkpoint every 10 s. Once a minute, one node gave a class histogram and its native memory summary.

| Second | 91 | 271 | 451 | 631 | 811 |
| --- | --- | --- | --- | --- | --- |
| Live heap, MiB | 156.5 | 158.3 | 159.2 | 159.9 | 161.3 |
| The JVM's other memory, MiB | 96 | 97 | 92 | 90 | 90 |
| Anonymous resident memory, which includes RocksDB and not the heap, MiB | 264 | 286 | 288 | 294 | 294 |
| Open files | 187 | 197 | 175 | 172 | 169 |
| Journal / archive / state, MiB | 192 / 43 / 136 | 192 / 45 / 256 | 192 / 61 / 220 | 192 / 59 / 177 | 192 / 47 / 175 |

- **Disk is bounded.** The state moved between 128 and 256 MiB with its compactions. With default settings a compaction waits for eight
  flushes, so that cycle is long.
- **Native memory levels off,** once RocksDB's caches are full.
- **One leak was real.** `CpuReservation` polled a copy of a future every second, and each copy stayed reachable: 80 bytes per second, or 2.5 GB
  in a year. 92a24a9 fixes it. No other class's instance count rose steadily.
- **The rest of the heap's growth, 5 KB/s, is in byte arrays.** Three heap dumps of a second run, 150 s apart, showed constant totals for rows and records. Only arrays of 64 to 256 KiB
  grew, from 1.3 to 3.2 MiB. That matches the connections' pooled write buffers, which keep their largest size and are limited to 16 MiB. Their owners were not
  traced, and the run did not reach that limit.

The histograms and dumps stop the node, and those runs had 148 and 106 evictions.
