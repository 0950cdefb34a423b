# Roofline

Three nodes of two cores each; figures are sums over all nodes and managers.

## Unit costs

| Cost | Measured |
| --- | --- |
| Write and sync into a written file: 4 KiB, 64 KiB, 1 MiB (`dd oflag=dsync`) | 0.19, 0.23, 0.73 ms |
| Writing a new file (`dd oflag=direct`) | 1.1 GB/s |
| Three writers that overwrite | 2.5 GB/s |
| A frame received and sent: batched, alone ([transport](transport.md)) | 0.45 µs, 14 µs |
| RocksDB put with compaction ([state store](rocksdb-state-store.md)) | 10 µs |

## Per operation

`bench/roofline --counters get put lock` at b11189d, one run of 10 s each, on ten cores of a machine whose other cores and disk were
busy. Bytes written are the kernel's count of dirtied pages.

| Operation | CPU, µs (loops) | Syscalls | Packets | Syncs | Written, B | Allocated, B | CPU at 48dd2b2, on a busier machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Get, 512 B | 2.2 (2.0) | 0.12 | 0.052 | 0 | 0 | not measured | 2.5 |
| Put, 512 B | 15.6 (8.8) | 0.13 | 0.068 | 0.006 | 3,948 | 4,056 | 30.7 |
| Lock cycle | 34.5 (25.3) | 0.40 | 0.14 | 0.025 | 2,218 | 3,464 | 39.8 |
| One change to one reader | 0.38 (0.16) | below the noise | 0.009 | 0 | 0 | not measured | 0.20 |
| One client's put | 1,083 (498) | 39 | 6.0 | 3.0 | 223,515 | not measured | |

Allocation comes from the GC log and omits a node with fewer than two collections, so it is a lower bound: with smaller heaps, a put
showed 7,304 B and a lock cycle 11,076 B. Feed delivery is the difference between 15,000 puts/s with 60 readers and with none. One client's
put includes the idle costs of six processes; its bytes written are far above its three 4 KiB batches, probably because the kernel counts a whole large folio.

## Limits

From the runs on an idle machine in [throughput](throughput.md) and [the performance page](../docs/performance.md).

| Operation | Bound | Limit | Measured |
| --- | --- | --- | --- |
| Get, 64 B (df2b9af) | Three loops at 1.38 µs | 2.17 M/s | 2.11 M/s |
| Put, 512 B | Three loops at 7.9 to 9.7 µs | 310 to 380 k/s | 277 to 349 k/s |
| | Disk: 1.9 KB overwritten in journals, 1.9 KB new in archives and tables | 400 k/s | |
| Lock cycle | Three loops at 17.5 to 22.2 µs | 135 to 171 k/s | 113 to 145 k/s |
| Feed | Three loops at 0.4 to 0.6 µs (`mixed-readers` less `mixed`), with no other work | 5 to 7.5 M changes/s | 3.5 to 4.6 M/s, beside 194 to 258 k operations/s |
| Insert of a new key, 64 B | Six cores at 26 to 35 µs: the writer and RocksDB about 10, loops 8, ZGC 5 to 8 | 170 to 230 k/s | 140 to 185 k/s |

At saturation, syscalls and syncs are amortized and the loops' time is mostly memory latency. The loop bounds are this
code's, not the hardware's: the transport alone would allow about 6 M gets/s. The insert target of 530,000/s leaves 11.3 µs for
three replicas, about what the writer and RocksDB alone take, so it needs rows outside the heap and another write path, such as ingesting sorted files.

Below saturation the loop stays busy with smaller batches. In `factory` it uses 98% of a core at 126,000/s and at 175,000/s, so its
utilization says nothing about headroom. With 16 readers, 39% of it was syscalls.

## After the third round

The tables above precede [the third round](throughput.md#third-round-locks-inserts-and-4096-partitions). Syscalls, packets and syncs were not counted again.

| Operation | Bound | Limit | Measured |
| --- | --- | --- | --- |
| Put, 512 B (6adeb83) | Three loops at 7.8 to 10.9 µs, with 4,096 in flight | 275 to 385 k/s | 183 to 325 k/s |
| | Six cores at 10 to 17 µs, with 16,384 in flight on an idle machine | 350 to 600 k/s | 287 to 462 k/s |
| Lock cycle (6adeb83) | Three loops at 6.6 to 8.5 µs | 350 to 455 k/s | 304 to 392 k/s |
| `mixed-readers` (6adeb83) | Six cores at 17 to 18 µs, of which 4.2 send the feed | 335 to 350 k/s | 274 to 299 k/s |
| The same with TLS | Six cores at 19 to 23 µs, of which 7.3 to 8.4 send the feed | 255 to 310 k/s | 211 to 262 k/s |
| Insert of a new key, 64 B (41cb073's changes) | Six cores at 25 to 32 µs: loops 9 to 10, ZGC 8 to 10, the writer 2.4 to 3.2 | 190 to 240 k/s | 169 to 211 k/s |

Ten times Valkey's 184,000 lock cycles/s would leave 3.3 µs per cycle on all six cores. The journal and the archive alone take about 2 µs, and the
loops' syscalls 0.5 to 1.8. A TLS cost of 15% would leave 3 µs per operation, while the feed's thread alone takes 3 to 4 µs more.
