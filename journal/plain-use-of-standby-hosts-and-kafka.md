# Plain use of the standby, shared processes, `dev --listen` and the Kafka connector

## Problem

These features were built quickly, and had only their authors' tests. A model tester that wrote none of them used them as the docs describe, on real processes of commit 53fb7e62.
All findings are that model's. The machine had a load average of 50 to 190, so nothing here is a timing.

## Bugs that were fixed

| Use | Result | Fix |
| --- | --- | --- |
| `host stop nodes`, then `host start node-0` | Every node started, although their directories may be moved after a stop | It is refused, and names `host start nodes`. Marking the others as stopped was rejected: `start nodes` would then leave them down |
| A node of a shared process fails, as at a missing volume | The reason was a plain line in the JSON log, without a time or the node | It is logged on the node's thread |
| `dev --secure`, later with another `--listen` | No output for the whole start timeout, because the probe retried a failed TLS handshake | It exits with 2, and says how to get certificates. Issuing them again was rejected, since no key is ever overwritten |
| `dev --listen ::1` | It printed `http://::1:7900`. By reading, `[::1]` was refused as a certificate's host | Both forms are accepted |
| 1 MiB of `classes.aot` is overwritten, at five of six offsets | Every client command crashed, and so did `create-cache` | `create-cache` runs without the cache |
| Ctrl-C of `create-cache` | It left 20 MB in the installation | A shutdown hook deletes the partial files |
| Kafka's `Filter` with `RecordIsTombstone` | It dropped the heartbeats silently. The task ran until its next restart, and then had an expired cursor | The task fails when the worker reports a dropped heartbeat |

`-XX:+VerifySharedSpaces` makes the JVM ignore a damaged cache. It added 22 and 47 ms of CPU to `java -version` (two series of five runs, from 140 ms), which every command would pay, so it is off.

## Bugs of the site commands

They were passed to those commands' author, and tried again after the fixes. The switchover, the promotion and the attachment are fixed. `site status` through a gateway and `/readyz` are documented, and the holdoff is a known issue.

| Use | Result |
| --- | --- |
| `site switchover` through a gateway | It succeeded, and exited with 3 after 12 s. A repetition switched back |
| `site promote` and `site status` through the standby's gateway | They went to the active site, also when it was dead |
| `site attach --standby-of` another cluster, while the active site is down | It exited with 0, and replaced the known endpoints |
| `site confirm-stopped` with a lease of 10 minutes from before the pairing | It printed a holdoff of 15 s, and 2 s later one of 599 s. The second is right for that lease's partition |
| Any successful switchover | It printed that the standby "has not completed its copy" |
| `/readyz` of a standby whose active site is down | 200, while every call fails |

## What held

| Area | Tried |
| --- | --- |
| Site commands | Each at the wrong site and without a standby; two switchovers at once; a frozen node or manager of the standby; an interrupted `dev --standby-of`; `init --standby-of` twice and before the nodes; TLS and a role without `admin`; a restart of both sites; a detached standby that returns in its successor's place; sites of one node, and one beside six |
| Clients | Python through nodes and gateways, `lock run`, `feed --cursor-file`, a named consumer, a watch, jobs and two continuous backups, through six switchovers without an error. After a killed or frozen active site, the readers had no gap, and the consumer repeated at most four changes. The Go worker finished its job after each of six faults and switchovers |
| A slow link | 150 kB/s per connection through a proxy, with values of 1 MB: the first copy completed, a switchover during the backlog was cancelled without effect, and a later one succeeded. Delay and packet loss were not tried |
| Upgrade | Three hosts of two nodes from 0.2.0, one back and forward again, one with a stopped node, then `upgrade finalize`. There was no load |
| Supervision | `host restart` with SIGKILL of the shared process 0 to 1 s later, five times; four restarts at once |
| Leaks | After 8, 16 and 24 restarts of one node: 116, 116 and 117 threads; 20.7, 20.9 and 22.2 MB of live heap; two `NodeProcess` objects each time. Descriptors were 180, 190 and 195, while the shared client loops grew toward their limit. Anonymous memory rose from 203 to 238 MB, more slowly each time; a slow native leak is not excluded |
| 16 nodes in a process | One with a late volume, and one with a full disk. Each affected only that node, and it recovered |
| One node | `--listen` with backup, restore, SIGKILL, and restarts with and without it |
| Class cache | Empty, truncated, stale, a directory, and a read-only installation |
| Kafka, on a real worker | Wrong, narrow and expiring tokens; 30 values of 1 MiB in both formats, and above the producer's limit; expired cursors with and without a snapshot; a filter that drops every change |

## Left open

After a host has gone back to 0.2.0, `host restart` of this release waits for a shared process that the old supervisor does not know. Its request remains, and keeps the nodes down after the next upgrade until `host start nodes`.
The docs replace the whole installation, so they never mix the two.
