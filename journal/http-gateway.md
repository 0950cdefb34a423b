# The HTTP gateway

An HTTP caller retries through any node and keeps its own holds, so the gateway must keep P2 to P4 without state.

## Structure

Netty's HTTP codec on one thread, a virtual thread per request, and one Java client per principal. Netty adds one jar,
shares the reloading TLS contexts, and reports a disconnection during a lock wait. No other server was built. The port is
bound while the node starts on another thread; the client and Micrometer start at the first request. Start-up time and idle CPU were not measured.

## Idempotency keys

The request id (R10) is 126 bits of a hash of the key and the request, and the primary adds the principal. That alone
was not enough:

- **Refusals had no record.** Attempt A is delayed in one node, attempt B gets "condition failed" through another, and
  then A commits. A keyed request now always gets a record, even without effects.
- **A fenced write in another partition takes several calls.** A retry after the release would report a stale token
  for a write that had committed. Each round now has a derived id, and a stale token is recorded under it, so a retry
  replays the same rounds.
- **Releasing an unclaimed grant can break P3.** One node notices a disconnection late, after another has delivered the
  same grant. So the client's `LockAcquisition` was not reused: with a key or an existing lease, the gateway only leaves the
  queue (`CancelWait.keepGrant`).

## The age of a request

An HTTP request has no deadline on the receiver's clock, so the node must bound its age. Release 0.1.0 dated it by the last run of a
timer, and dropped it if its connection was closed. A node that was paused for 105 s then applied a write a second time, after its
record had been discarded:

- The timer ran only while there were connections, and ran first thing after the pause, before the accepted socket was read.
- The close of a request of 500 KB waited behind its unsent body, and a caller need not close at all.

Now each socket, the listening one too, has the time at which it was last seen empty (`ArrivalBound`), and a request gets that time
at its first byte. The kernel's `tcpi_last_data_recv` was rejected, because it dates the last byte. The limit fell from 28 to 20 s, to
leave room for network delay. The tests had missed the fault because no pause outlasted the 90 s of a record.

## Feed

A cursor is 11 KB or more at 4,096 partitions. An id on every change is too large, and an id on some changes repeats the
others after a reconnection. So an event is a whole batch with its cursor.

## Cost on a saturated machine

`factory` at scale 0.003 (1,050 operations/s, 60 feed readers), data scale 0.00001, three nodes, 64 partitions, alternating
15 s runs. The load average was 100 to 170, with the runs confined to 20 shared cores. No run had a violation or a failure.

| Runs 1, 2, 3 | Java client | HTTP |
| --- | --- | --- |
| Server CPU per operation, µs | 821, 607, 715 | 1,140, 1,960, 1,309 |
| get p50, ms | 5.1, 11.3, 4.7 | 5,177, 48, 87 |
| put p99, ms | 144, 124, 102 | 7,668, 354, 2,785 |
| Generator CPU, cores | 0.8, 0.9, 1.0 | 1.8, 2.1, 2.1 |

HTTP fell behind the offered rate in runs 1 and 3, and by 25 s in a cold run before them. That lowers its CPU per
operation through larger batches, so run 2 is the fairest: about three times the CPU. Fixed costs dominate both
columns at this rate. The handlers' threads took about half of the server CPU. The likely cause, not profiled, is that
each reader's events are encoded separately.

Under the same saturation, a five-node cluster that was being scraped evicted secondaries every few seconds, and marked
the node that measures consumer lag down for 0.4 s. Whether the scrape contributed was not established.
