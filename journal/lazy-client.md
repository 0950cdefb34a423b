# A client that starts during an outage, and its metrics

## Problem

`TenureClient.connect` fails without a cluster. A Spring service that declares the client as a bean then cannot start during an outage, although most of its work may not need Tenure.
The client also had counters only in `getStatistics()`, and no latencies.

## Starting

Every call computes its partition in the caller's thread, and only the first map has the partition count.

| Option | Verdict |
| --- | --- |
| `connect` stops failing | Rejected: programs and commands rely on its quick error |
| Calls fail at once until the first connection | Rejected: the first call after `create` would fail on a healthy cluster |
| Compute partitions on the event loop | Rejected: every call would pay, and the refusal of a `commit()` with keys of several partitions would no longer be thrown at once |
| A dynamic proxy | Rejected: reflection on each call, and it cannot know which arguments to copy |
| **A wrapper with a queue** | Chosen. `connect` returns the same object as before. A created client pays one volatile read and one lambda per call |

- The wrapper and the connected client share one engine, so a lock group, a transaction builder or a metrics binder from before the connection stays valid.
- The queue is emptied before the connected client is published. So a blocking write cannot pass an earlier asynchronous one (R22).
- Each round of connection attempts gets new links. With the old ones, their failures from the last round would end a round at its first refusal, and a second endpoint would never be tried.
- A call's own timeout starts after its wait, so it can take two call timeouts in total. One deadline would have needed a parameter in every kind of call.

## Metrics

Micrometer is an optional dependency of one package. The dispatcher reports each call's end to a list of observers, and tests only that the list is empty otherwise.
Timing the public methods instead would have included the callback queue and lock waits, but needed a wrapper around every call. The label `operation` is the server's, whose `CallType` moved to `protocol`.
