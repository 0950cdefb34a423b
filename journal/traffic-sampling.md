# Finding the busiest keys and callers

## Problem

The status page showed a hot partition, but not its key or its caller. `tenure top` must find both in bounded memory, and cost under 1% of an operation's 20 to 30 µs of CPU.

## Design

| Choice | Reason |
| --- | --- |
| DataSketches' frequent-items sketch, 768 entries each for names and callers | Its error has a known bound, so a report can leave out what may be noise. `HotKeyDetector` counts hashes and cannot name a key |
| An array for the partitions | Under even load a sketch would list none of 4,096 |
| A sampling interval that grows from 1 to 32 within each window of 10 s | With a fixed 32, twenty puts by hand would show nothing |
| A random sample | A stride misses a key whose period divides it |
| A caller is a principal and an IP address | One client has another port on each node, so ports would not add up |
| An operation, sent to one partition of each primary | It gets gateways, retries and authorization from the client. An admin frame reaches only the one node that a gateway selects |

Only this design was built.

## Cost

`TrafficSamplerBenchmark`, with uniform keys and 12,000 callers, so that most samples add an entry to a full sketch. The median and range of seven rounds in one JVM with ZGC. The
32-core machine had a load average of 75 to 80, so the figures are upper bounds. The main job was not timed with and without the sampler.

| Requests/s on the node | Keys of 32 B, ns per request | Share of 20 µs | Keys of 1,024 B |
| --- | --- | --- | --- |
| 100,000 | 51 (31 to 89) | 0.25% | 77 (62 to 86) |
| 10,000 | 74 (66 to 92) | 0.37% | 149 (144 to 193) |
| 1,000 | 158 (151 to 223) | 0.79% | 584 (507 to 661) |

The last cell exceeds 1% of 20 µs, and is 0.06% of a core. A report with 4,096 partitions took the event loop 2 to 5 ms.

Under `factory` at scale 0.05 (three nodes, 4,096 partitions, no TLS), the sampler had 0.21%, 0.27% and 0.40% of the nodes' CPU-time samples in a 40 s JFR recording, and at most 0.56% of an event loop's. Each node had about 4,500 samples.

`tenure top` took 0.74 s with 64 partitions and 0.85 s with 4,096, mostly to start its JVM. `GET /v1/top` took 12 to 25 ms with either, and 250 to 340 ms as a node's first request.

```sh
mvn test-compile -Dquick -pl core -am
java -XX:+UseZGC -XX:+UseCompactObjectHeaders -cp "core/target/test-classes:$(echo .tenure/build/*/lib)/*" io.tenure.core.node.TrafficSamplerBenchmark
```

## A lock's address

The address is stored with the lease's grant, about 20 B of log, and not only kept by the primary. The lock that an operator asks about is usually one that nobody renews, and
it would lose its address at the next handover.

## The audit log's limit

The first limit passed ten events per source and minute. `AuthenticationTest` then failed: one repeated refusal had used up the ten, and hid a revoked token from the same
address. Since then only distinct messages count. A thousand refused HTTP requests in 10 s left 21 lines in two intervals.
