# The speed of Python, Go and the command line

## Problem

A model that used Tenure as a demanding user found four gaps against the Java client: a get of 1 MiB in Go (24 ms against 4.6), a listing of 200,000 keys in Python (28 s against 2.2),
a small get in Python (1.8 ms against 0.27), and `tenure get` from the archive (1.1 s).

## Results

One cluster of three nodes and 4,096 partitions, on two cores of a busy machine, with a gateway and clients of 974cac74 and of the change. Three alternating runs, each the median of sequential calls:

| Call | 974cac74 | Now | Change |
| --- | --- | --- | --- |
| Go, get of 1 MiB of random bytes, ms | 23.6, 24.8, 22.7 | 7.9, 6.3, 5.6 | Raw values |
| Go, get of 1 MB of JSON text | 28.5, 31.3, 29.1 | 6.7, 5.7, 3.9 | |
| Python, 1 MiB of random bytes | 15.3, 17.4, 12.1 | 7.7, 7.3, 6.5 | |
| Python, 1 MB of JSON text | 23.0, 25.5, 17.8 | 5.9, 6.3, 5.1 | |
| Go; Python, 100 B | 0.78, 0.52, 0.55; 0.95, 0.85, 0.59 | 1.06, 0.60, 0.56; 0.94, 1.01, 0.66 | No gain, and perhaps 0.1 ms more |
| Python, listing of 200,000 keys of about 180 B, s | 29.7, 28.4, 33.1 | 6.8, 5.9, 7.4 | Pages of 10,000 |

**Raw values.** The clients decoded a value from Base64 or escapes inside JSON. They now request its bytes, with the version and TTL in headers.
`application/octet-stream` was rejected for that: an older server answers it without the TTL, which would read as "no TTL". It answers the new media type with JSON.

**Larger pages.** Each page of an untagged prefix starts a new merge of all partitions, for 150 ms here, whatever its size. The clients' first page stays at 1,000 keys, so a caller that stops early pays no more.
A page's limit in bytes now counts keys too, so the largest response is no larger than before.
Keeping the merge open between requests would save more. It was rejected because a page would then have rows from before its request, and a server would hold memory for callers that never return.

## Not changed

- **A small get in Python** costs 0.1 to 0.4 ms more than one in Go here, so most of its gap to Java is the HTTP hop.
- **`tenure get`** took 1.25 to 1.3 s of CPU without an AOT cache, 0.82 to 0.91 s with the checkout's, and 0.72 to 0.82 s with one that was trained on a real get.
  The rest has no single cause: by the times of class initializations, the JVM and its jars take 0.2 s, picocli 0.25 s, and Netty, logging and the call 0.2 s.
  A cache fits one build of one JDK, and the archive does not include the JDK, so a shipped cache would help few users. It belongs to an installation step or an image.
