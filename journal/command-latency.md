# Latency of the command line

Timing each command on small and large inputs showed two gaps. All figures are from six cores of a 32-core machine at load average
27 to 52, shared with the cluster and other builds, so only the ratios mean much.

## A large scan

`tenure scan` took 32 to 35 s for 912,301 keys (536 MB of output, 1,024 partitions), although `tenure backup` copied the same keys in 3.8 s.

| Step | Wall time | CPU of the command |
| --- | --- | --- |
| Before | 35.4 s, 32.0 s | 27 s, 26 s |
| One write per page instead of per line, and the optimizing compiler | 19.2 s, 21.8 s, 18.7 s | 15 s, 17 s, 14 s |
| Partitions are read together, and escaping copies runs of characters | 9.4 s, 9.9 s | 8 s, 10 s |

The steps within a row were not timed separately. The output has the same checksum before and after the last row.

The first guess, that output was the whole cost, explained less than half. `MergedScan` stopped for one round trip whenever one partition's
68 buffered rows ran out, which is about 13,000 round trips in sequence. It now also reads every partition that has less than half
of a fetch left. Its fetches were also sized by row count only, so larger values overflowed the 32 MiB buffer and were transferred again.
The size now follows the mean row. `ScanTest` counts both.

The scan is still 2.5 times as slow as a backup, which reads eight streams in parallel and neither sorts nor formats.

## Start-up

Picocli built the parsers of all commands for each invocation. Now it builds those of the named command only.

| `tenure get`, three alternating runs | Before | After |
| --- | --- | --- |
| Checkout, with the ahead-of-time cache | 0.74 to 0.77 s | 0.51 to 0.68 s |
| Archive, without it | 0.95 to 1.10 s | 0.84 to 1.00 s |

The cache is valid for one JDK build only, so the archive cannot ship it. Creating it at first use was rejected without a trial: a container would
pay for it at every start. So it is a step of the installation, `tenure create-cache`, which takes 9 s on two busy cores. Picocli's own classes are not loaded from the cache, because their class files are too old.

| `tenure get` from the archive, ten runs on two busy cores, alternating in fives | s |
| --- | --- |
| Without a cache | 0.96 to 1.24 |
| A cache whose training opens a socket (five runs, earlier) | 0.64 to 0.83 |
| A cache whose training runs a `get` against a silent socket, and so loads the client too | 0.50 to 0.62 |

Five runs each on 0.3.0, on two busy cores that also ran the cluster, took 1.14 to 1.57 s without the cache and 0.67 to 0.82 s with it.
