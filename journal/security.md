# Security

## Problem

Every port needs TLS and authentication, and every route to data needs a prefix check, without putting clocks, files or
cryptography into the deterministic core. TLS should cost under 15% of CPU, and handshakes must not delay heartbeats.

## Decisions

- **Authentication is a decorator of `Network`.** It consumes one frame ahead of `Hello` and hands on a connection with
  a principal. A token inside `Hello` would have touched every component that connects, and the simulator.
- **A connection's principal never changes.** When its credential or permissions change, the server closes it. So the
  feed is authorized once, at its filter, and readers still share encoded frames.
- **A listing wider than a grant is refused, not filtered.** Filtering would leak through page boundaries, and would
  give a feed reader a cursor that silently skipped changes.
- **A certificate and its key share one file**, so a reload cannot pair a new certificate with an old key.
- **Request ids are hashed with the principal.** Otherwise one principal could fetch or suppress another's result by
  repeating its request id, which an idempotency key makes guessable.
- **`NOT_AUTHORIZED` on a retry is not a definite refusal.** An earlier attempt may have committed before the permission
  was withdrawn, so the client reports `OUTCOME_UNKNOWN` (R10).
- **A TLS failure has its own close reason**, because peers treat a reset as evidence of a dead process. Netty wraps a
  failed socket write in an `SSLException`, which must stay a reset. The test for this also found that a reset during
  `connect` was reported as unreachable, in plaintext too.

## Handshake storms

4,000 mutual-TLS connections opened at once from four event loops to one cold node, while another client reads. One run
each, on 20 cores at a load average of 120 to 140:

| Design | Completed | Time | Slowest get meanwhile |
| --- | --- | --- | --- |
| Handshake steps in one FIFO queue, 1 ms per loop iteration | 297 | 10.7 s | 317 ms |
| Also: started handshakes first, and 16 at a time per client loop and address | 4,000 | 15.8 s | 99 ms |

The guess that the time budget would suffice was wrong: all handshakes advanced together and timed out together. The
two additions were not measured separately.

## Cost of TLS

`factory` at scale 0.05 on three nodes and 256 partitions; server CPU per operation in seconds 30 to 57, in run order.
The machine was saturated (load average 110 to 178 on 20 cores), so replicas were evicted and requests failed. These
runs neither confirm nor refute the 15% target. [Later runs on an idle machine](earlier-figures.md#cost-of-tls-and-http) missed it.

| Pair | Process, TLS | Process, plaintext | Event loops, TLS | Event loops, plaintext |
| --- | --- | --- | --- | --- |
| 1 | 61.0 µs | 54.0 µs | 39.7 µs | 36.0 µs |
| 2 | 73.1 µs | 44.5 µs | 46.4 µs | 28.8 µs |
| 3 | 102.1 µs | 63.4 µs | 35.1 µs | 30.7 µs |

In one more TLS run, at scale 0.03 and as overloaded, JFR CPU-time samples inside the TLS handler and BoringSSL were
9.3%, 12.7%, 16.4% of the three nodes' Java threads, and 11.9%, 16.3%, 19.7% of their event loops. Overload enlarges
batches, which lowers this share.
