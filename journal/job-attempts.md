# Attempts, delays and dead letters

## Problem

A model tester ran one worker on a queue whose first job failed. That job was claimed 222 times in 3 s, and none of the 8 behind it ran. An application could not count
the attempts itself, because a worker that crashes writes nothing.

## Where a job's state lives

| Option | Verdict |
| --- | --- |
| In the job's row | Not built. Each claim would log the value again, up to 1 MiB, and show a put in the feed. Every row format would grow |
| In the lease table, with the grant | Not built. A million failed jobs would take heap on every replica, and a backup has no leases |
| Move a delayed job to another key until it is due | Not built. It is the only option in which no claim ever reads past a delayed job. But the job could not be read, replaced or cancelled by its key, and an expiry would have to copy values |
| Two internal keys beside the job | Chosen. Snapshots, scrubs, the TTL sweeper and restores already handle keys, so no new effect or row format was needed |

A put is blind, and must stay so. Each internal key therefore names the write that it belongs to, and any other write voids it without reading it. A restore changes versions,
so the name is the change id, which a restore keeps.

The count is written by the claim, not when a grant ends. The latter would save a row for a job that succeeds at once, but a backup would miss the running attempt.

A delay is a key with a TTL, so it uses the existing deadline index and whatever clock TTLs use.

## Removing the rows

A delete under a prefix with recent claims also deletes the count, without reading it. Other deletes pay one emptiness check. The count has its job's TTL, and a delay ends by itself.
What remains, from jobs deleted while no worker claims, is removed when a claim next reads that range. A queue that is deleted and never claimed from again keeps about 50 bytes per failed job.

## Many delayed jobs

Effects keep the candidates complete, so only reading the store passes over delayed jobs: after a failover, after the queue was dropped as idle, and after its candidates overflowed.
The last two are made rare in proportion to their cost. A million delayed jobs allow 65,536 more candidates, and an idle time of an hour.

A scan without a prefix used to pass over each internal key. It now leaves out the range of the jobs' rows.

## Mistakes

The first version selected the jobs' rows on the backup command's client, but a snapshot opens clients of its own. The test of a continuous backup passed, because its jobs were in the log.
`JobDurabilityTest` then got a delayed job straight after a restore.

## Figures

`tenure dev` (three nodes, 64 partitions, no TLS) and the client on one idle VM with 32 AMD EPYC cores. The build before both this change and the [gets in transactions](transaction-reads.md) alternated with the one after.

| | Before | After |
| --- | --- | --- |
| `factory --scale 0.1 --data-scale 0.0005 --duration 12s`: CPU seconds of the nodes, from their start | 221, 169, 178 | 170, 170, 179 |
| 200 workers claim and finish 100,000 jobs, second round: jobs/s | 21,267, 21,422, 18,912 | 19,019, 18,293, 20,711 |

So counting attempts costs about a tenth of one queue's highest rate, by the medians; the ranges overlap. `tools/bench/JobCalls.java` ran once. Medians in ms; the adapters' times include hexadecimal values, and the command's the start of a JVM.

| Claim | Java | HTTP | Go | Python | Command |
| --- | --- | --- | --- | --- | --- |
| After 70,000 finished and 20,000 locked jobs | 0.77 | 2.4 | 1.7 | 2.4 | 1,070 |
| Of 1 MiB | 16 | 15 | 36 | 33 | 1,113 |
| Behind 1,000 delayed jobs | 0.98 | 1.9 | 1.7 | 2.6 | 1,092 |
| Behind 1,000,000 delayed jobs | 0.72 | 1.8 | 1.7 | 2.9 | 1,080 |

The first claim, which reads past the delayed jobs, took 30 ms and 4.3 s. The pages of a million jobs with their delays are about 200 MB, and scans are paced at 64 MiB/s, which would explain most of that. So it grows with the values' size; no cheaper way to find the ready jobs was built.

On four busy cores, one claim moved 100,000 jobs that had used their attempts in 3.2 s, and then returned the job behind them.

## A delay that outlasted its time

[The audit](audit-of-0.3.0.md) saw claims pass over two jobs up to 0.8 s after their delays had ended, on saturated CPUs. A read ends a due TTL itself, but a claim looks only at candidates, so only the sweep ended a delay,
and the sweep waits for the background thread that writes the state. Each queue now keeps its 1,024 earliest delays (`DelayEnds`), and a claim makes the due ones candidates. Later delays, and the wakeup of a waiting claim before its next poll, still need the sweep.
`JobStateTest` blocks the sweep, and fails without the change. Its cost was not measured.
