# Claiming the next job

A dispatcher built from scan, acquire, get and transaction took 16 calls per job, because all workers raced for the same keys.

## Finding the key

| Option | Verdict |
| --- | --- |
| Scan the store for each claim | Not built. It passes over every locked key and every tombstone, and forces a write-back per claim |
| A stored index of unlocked keys | Not built. It needs declared queues and a new stored format, and costs every replica |
| Up to 1,024 candidates per prefix in the primary's memory | Chosen. Effects keep the set complete below a boundary key, and the store is read only from that boundary. A partition without claims pays one emptiness check per effect |

A waiting claim is a write that the primary holds, so a new job answers exactly one. A notification followed by a claim would take a third call, and lose
the wake-up with its worker. A poll lasts a fifth of the lease period at most, because the holder counts its lease from the poll's first send.

The record stores only the grant, as for any acquisition. A retry finds the key through the lease and reads its present value, so retry records stay small.

## Scans per node

The request lists the node's partitions with a start key each, and the reply has a page for each, up to 1 MiB. Merging on the node was rejected: with large values
it would read a row from every partition to return one. A scan thread takes up to 32 small pages per turn.

## Mistakes

An increment's result first counted as the default result, which is not stored, so its retry had no value. The HTTP test missed that, because its
transaction also deleted a key. The simulator's new workload found it in 2 of the first 100 seeds.
