# Expiring many leases or keys at once

## Problem

Every due lease of a partition expired before any call was evaluated, which made "every lease that an evaluation sees is live" trivially true. When 900 leases of 1,024 keys expired together, 0.1.0
stalled other puts for 2 s and other clients lost their leases. Two million TTL keys did the same, because every partition swept at once, and one scan could expire thousands of keys in one record.

## Decision

A call first expires only the leases that it can observe: those that it names, the holders of the locks that it names, the leases of the keys that it reads, and due waiters at the head of a queue that it may advance.
A scan or a listing that meets a due row waits for the sweep. The timer expires up to 16 effects at once, and anything more takes turns of 256 effects with the node's other partitions.

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Hide due leases without a record | A new primary's clock can be behind, so they would reappear |
| Only the event loop's slices | They bound the primary's work, but not the records that every replica applies ahead of a renewal |
| The commit window of bulk writes | Expiry would fill it, and other callers' writes would wait |
| One turn in flight per partition | With 64 partitions that is still 65,000 effects |
| **A window of 1,024 uncommitted effects per node** | Chosen. A turn that does not commit within 50 ms leaves the window, so a blocked partition holds up no other |

In order of deadline, a lock with a waiter could be handed over seconds late, behind the backlog. So every 100 ms of a backlog, the locks that have waiters expire out of turn. A lock without one
expires when somebody asks for it. Only its change in the feed is late.

A lease still ends in one record, so a turn can have 1,024 keys. A lock's waiter count can include due waiters in the middle of its queue.

TTL sweeps have a window and a thread of their own. A sweep used to force its partition's write-back every 250 ms; it now does so only if an unwritten row is due.

## Scans

One thread served scans, sweeps and snapshots in order of arrival. Two threads now serve scans, in turn by caller and then by partition, and a view is opened only at its turn. A page of 64 KiB or more
makes its caller wait for the disk's token bucket afterwards. Waiting beforehand would put one-key scans behind a rebuild.

## What it replaced

| Removed | Replacement |
| --- | --- |
| Three table budgets of half of `row_cache_bytes`, at least 32 MiB, with an equal share per partition | The callers' shares of the memory budget |
| 250,000 refused retries per node | The same |
| The sweep's pause while the node is overloaded | The window |
| The checkpoint's rate of 32 MB/s and its timer | [Spreading](spread-write-back.md) |
| Writes stop at once when the store is backlogged | A backlog source that lowers the commit window gradually |

That removes three constants and adds eleven: five for expiry, and two each for scans, request ids and write-back. The removed mechanisms were not switched off one at a time.

## Measurements

Three nodes with heaps of 2 GiB and 64 partitions shared 18 cores of a busy machine, one run each. A probe in another process put 100 keys a second and held 90 leases of 1, 2 and 10 s.

| Load | Probe's put p99; maximum, ms | Leases lost | Result |
| --- | --- | --- | --- |
| 921,600 keys are attached to 900 leases, which then expire together | 36; 66, including the load at 139,000 puts/s | 0 | No key was left |
| A million TTL keys with one deadline | 9.3; 14, against 10.4; 39 before the deadline | 0 | All were in the feed after 4.2 s. A scan of them took 2.1 s |
| 32 consumers scan a queue's head after 500,000 deletes | 8.4; 12 | 0 | One scan took 0.8 ms, and 1.1 ms after 1,000 deletes. Their client's other scans had a median of 2.7 ms |
