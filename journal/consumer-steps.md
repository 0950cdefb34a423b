# A named consumer's steps, batches and lost definitions

## Interrupts

In 0.1.0, `poll` made blocking calls. An interrupt could cancel the commit between two polls, after which the reader moved past a batch that was
never acknowledged. An interrupt before `poll` returned an empty list, and the following `acknowledge()` covered the previous batch. The
simulator cannot run blocking code, so it had never run a consumer.

Handling the interrupt at each call would have left the next such call to chance. Instead, joining, committing, rebalancing and reading are
asynchronous steps that always run to their end, and an interrupt stops only the wait. Changes count as delivered only if the poll's future
completed with them. The campaign now runs the real consumer, with interrupts, crashes, pauses and partial acknowledgements.

## Batch size

A batch was 1 MiB of changes. At 200 ms per change it outlasted `processingTimeout`, so the instance lost its lease before every commit. A fixed limit of
500 changes only moves that to 600 ms per change. The limit therefore follows the measured pace, aims at a quarter of the timeout, and at most doubles per poll.
At 5 ms per change and a timeout of 3 s, a real consumer's batches grew from 1 to 149 changes in eight polls, and none of its 5,856 changes was repeated.

A partial acknowledgement used to close the reader and open it at the committed cursor. A poll now returns a slice of the batch that the instance already has.
Reading a million one-byte values from three local nodes, in alternating runs at a load average of about 45 on 32 cores, acknowledging 100 changes per poll gave 1.7, 2.5 and 2.6 million
changes/s, and whole polls 0.8 (the first, cold run), 2.0 and 2.5 million. An earlier measurement of 0.1.0 with 100 per poll gave about 1,000.

## A lost definition

A forced recovery can lose a consumer's definition, and its next instance then started anew, silently. The partition cannot tell that name from a new one.

| Option | Verdict |
| --- | --- |
| Copies of the definition in other partitions | The usual forced recovery, of a small cluster from one old node, loses them all |
| Start such a consumer at the recovery | Skips what it had not read before, and replays old changes to a new consumer |
| Refuse unknown names in a recovered partition until they are deleted | Built first. Every new name there cost a command, for ever |
| Register the name's slot with the managers before creating it | Chosen. At most 16,384 entries, and no removal that could race with a creation. Creation now needs the managers |

A consumer of 0.1.0 is registered when it next opens. Before that, a recovery from a replica older than the consumer still loses it unnoticed.

A restored cluster has no witness of a consumer that was created after the backup. Starting unknown names at the restore would replay changes to new ones, so they
are refused unless their start skips nothing, until the operator says once that all earlier consumers are back.

## Idle and abandoned consumers

Each commit is a record, which advances every other consumer's cursor, so 60 idle consumers rewrote about 60 shards each every 3 s. A longer interval would show as lag, and could outlast a
short retention. An instance that has passed no change now writes one overlay with only the advanced positions. Losing an overlay can repeat no change.

A scrape of `/metrics` held the cursors and lag answers of all consumers, at 16,384 objects each. They are now measured in batches of 65,536 positions, and a node spends at most a tenth of its time on that.

## A command that outlived its feed

The command of `feed --exec` kept running after `tenure feed` got SIGTERM or SIGKILL. The next run repeated its batch and delivered newer changes,
and the old command then wrote an older value over them. No test stopped the feed during a batch.

| Option | Verdict |
| --- | --- |
| Kill the descendants in the shutdown hook | Misses SIGKILL and the out-of-memory killer |
| The watchdog of `lock run` | Starts a JVM for every batch |
| One guard process that kills the command's session when its pipe closes | Chosen. A process group would miss `timeout`, which creates its own |

A descendant that starts its own session escapes. A paused instance's batch can still arrive late, as with the Java API.
