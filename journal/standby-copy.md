# Copying, sealing and promoting partitions

The rules are in `docs/standby-protocol.md`. This entry has the nodes' side.

## Problem

The model takes a partition for one linearizable log. The code has to put a log that it may not write to under R1 to R7, whose every step leans on the epoch-start record, and must not change a cluster without a standby.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How a standby's primary commits without an epoch start | A second replication class; or the same `Primary`, with the last record that it found as its start | The second. All of a standby's logs are prefixes of one log, so no record can conflict, and the start only has to keep a learner from joining too early |
| What follows a seal | The model lets a failover append an epoch start, and stops cursors at the seal. That needs a limit in every path of the feed, and a rollback of committed records at the failback | Nothing follows it. A sealed primary uses the standby's way to commit. "Sealed" is then "the last record is a seal", and a failback after a switchover needs no snapshot |
| Time during a seal | The model stops it | It runs. An age is a lower bound whoever states it, so the standby is one more follower in the age exchange, and holders count the pause anyway |
| End positions after a snapshot | (a) Each partition says whether it is promotable. (b) The partition reads all end positions itself. (c) The header stores its highest dependency in each partition. (d) Rounds at the managers | (d). (a) is wrong: a snapshot of one partition raises the end positions of all others. (b) is quadratic, and (c) changes the state of clusters without a standby |
| Phases of a round | Three: snapshots, ends, closed | Four. With three, a primary with an old map starts a snapshot after another has read its end (`S2/no-phase-that-ends-snapshots`) |
| Records that a promotion or recovery has lost | A list of promotions in the partition's header, which appends pass on; or R7's recovery points | R7's. The managers copy them, and a promotion adds one, so saving the tail and refusing cursors needed no new code |
| The holdoff | In the map alone, or in the log | In the log, as partition time. It then survives a switchover, and needs no timer at the managers |
| Flow control | One window per connection | That deadlocks: records that wait for a dependency fill the window that the dependency needs. A partition without unacknowledged records may always send 8 KiB |
| Snapshots and history | A new transfer, or today's downloads with a pseudo node id | Today's, so admission, throttling and space rules apply unchanged |

## Found on the way

- A standby's followers must install a snapshot before the primary appends again. Otherwise commits stall, the managers replace the primary, and its successor downloads the same snapshot.
- A move waits for a scrub record, which a standby cannot append. It asks the source for one.
- A lease from before the attachment can be longer than `max_lease_period`, so the holdoff record has the longest period that it ends.
- After a forced promotion every partition of the old site has lost its seal. That raised the alarm of lost records in all of them, so it now needs a lost change.
- A restarted standby counted its lag from 0, which understated the lost tail. It now starts from the age of its last record.
- With a small `retention_bytes`, the records after a snapshot left the source before it was installed, for ever (3 of 2,000 seeds). The source now holds them, as for a learner.
- A follower that asked for history before its primary had any backed off for up to ten minutes. The primary now refuses until it has its own.
- The simulator found that a new client whose first endpoint is a passive node used that connection for the active site's node with the same id (10 of 40 seeds).

## Measurements

`docs/standby-protocol.md` has the figures. The cost to the active site was -2.5%, +2.7% and -0.7% of its CPU, which is within the noise of a 10 s window; the highest rate was not searched.
On a busy machine, with three cores for the standby and a warm-up of 20 s, the longest call of two switchovers took 2.2 s, and the cost read +37% and then +1.3%, probably because the compiler was still at work.
With both sites and the load on two cores it took 6.6 s, without a lost lease. The simulator needs 250 ms with 4,096 partitions.

## Not done

- **A failback without snapshots.** After a forced promotion, even a partition that lost only its seal takes one, because applied records cannot be undone.
- **Dependencies on the commit path only.** Waiting before the append costs a sync per dependency. Waiting only before the commit would cost a message, but a promotion would then have to agree on a cut of all logs.
  In the simulator, with equal disks and 1,000 transactions per second between two partitions for 5 s, the standby ended 117 ms behind, so it keeps up but has little headroom.
