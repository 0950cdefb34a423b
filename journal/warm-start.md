# Starting warm

## Problem

A node carries about half of its load until its code is compiled. Three nodes with two CPUs each and TLS restarted under 150,000 operations/s from a warm generator, twice for each variant, at 0.2.0:

| Variant | Refused in 12 s | p99 in the first 4 s, ms |
| --- | --- | --- |
| ZGC | 0; 96,251 | 696; 985 |
| ZGC with an AOT cache | 0; 0 | 292; 760 |
| G1 | 269,725; 8,585 | 958; 858 |
| G1 with an AOT cache | 0; 0 | 216; 99 |
| 10 s of synthetic load before the start | 0; 0 | 116; 739 |

JDK 25.0.3 stores no profiles and no linked classes under ZGC. G1's median pause was 7 ms, against a limit of 10 ms for the p99. The synthetic load delays each start by 12 s, after which one node needed 81 snapshots.

## Decision

Nodes keep ZGC, without a cache. No JDK later than 25 was available from Debian or conda-forge. A cache belongs to one JDK build and one set of jars, so each installation would have to train its own under load.

**The comparison with Shenandoah is still open.** Caches of 68 MB were trained under generational Shenandoah and under G1, by running `bench/capacity` with `-XX:AOTCacheOutput` and ending the nodes with SIGTERM.
Neither measured run had a result within the 155 s that the attempt had, for an unknown reason. ZGC, beside them, refused 627,705 calls in one cold start at 105,000 a second, with a cold generator on only four CPUs.
