# The history floor

## Problem

No replica knew where a partition's history started. Each node deleted by its own settings, a rebuilt one polled its peers, the client counted their answers, and the managers kept a replaced node assigned while the polls were open.
Repeated fixes to that search left or caused further bugs, of which four were open:
[a deleted last copy](unassigned_unmounted_node_deletes_history.md), [a silent skip](earliest_skips_history_of_stopped_unmounted_node.md), [a blocked start](restart_beside_dead_node_blocks_earliest.md) and [a node that was never rebuilt](bad_sector_waits_while_peers_limit_history.md).
They have one cause: an empty mount point and a wiped disk give the same answer, so no vote proves a loss.

## Options

| Option | Result |
| --- | --- |
| The managers never unassign the last complete replica | Fails in the model in 9 steps (`floor/4/managers-keep-last-complete`): they cannot see an unmounted volume |
| The managers refuse a known name on another store until an operator allows it | Not built. Every replaced disk would need an operator |
| Delete only below the floor | Fails (`floor/5/trims-only-below-floor`): a node that is cut off cannot free space |
| A replicated floor, trims without asking, deletions with a confirmation | Chosen. [The rules](../docs/history.md#rules) hold in `verification/models/expiry` |

The cost is that a gap from lost disks no longer ends by itself within seconds. It ends with `retention`, or by a command.

## What changed from the modelled design

**Deletion by age is a trim.** The design had nodes delete only below the floor, and the primary raise it by age. But files are shared, so one unavailable partition would keep every file, and the primary would need the age of each record.
A trim at any time is in the model already. So `Retention` deletes as before, and the age rule remains only for gaps.

**The primary polls.** The design put the start and the mark into acknowledgements, which every put pays for, and an idle partition has none. Rule 4 needs answers after the request anyway. No floor can pass the primary's own log, so it polls only while that starts above the floor.
The polls use their own connection, because an unassigned store has no replication link.

**A requester needs only its own records on the members.** Under the design a gap blocked every move and every rebuild of a damaged replica, even of one that had nothing to add. The first relaxation was wrong, and the model found two counterexamples in a second:

| Counterexample | Change |
| --- | --- |
| B trims, and is confirmed while only C is complete. B then leaves or copies a record, and C trims. One mark remains, and the floor never passes the gap (`floor/4/ignores-requester-trim-mark`) | A requester with a mark above the floor still needs a complete member |
| D is confirmed with an empty log, and then copies a record from A, whose confirmed deletion is pending after both other copies were lost | None in the rules: that record was lost when A was confirmed. The model's bookkeeping now says so |

The model also has the two other differences: a mark outlasts a deletion, and falls when the store copies older records.

**The first floor.** A new partition needs one that no search has produced, or a later gap would look like an upgrade. A record of its own would shift every version by one, so the first epoch start carries it.
The first attempt removed the managers' check at level 3, and took "every assigned node has answered" for the end of the old search. A test then showed the skip again: the node with the last copy stopped just after `upgrade finalize`, was unassigned, and the others set the floor without it.
The managers now keep their check for a partition until it has a floor.

**Idle partitions.** A floor record expires too, and would cause the next one, for ever and once for each write before the idle time. A raise that passes every other record now passes the trailing floor records and itself.

## A caught-up cursor expired

That rule for idle partitions gave a wrong answer, which a model tester found. With the last change at index 4, the floor record 5 sets the floor to 6. A cursor at 4 had missed nothing, but got `CURSOR_EXPIRED` once no member had record 5:
after one more retention, or within seconds on rebuilt replicas. No seed saw it, because `FeedMatchesLog` excuses every expiry below the floor.

| Option | Result |
| --- | --- |
| Keep the floor before the trailing floor records | Rejected by reasoning: they are then promised, so their trim is a gap, or their file stays for ever |
| Store the last change's index with the floor | Rejected by reasoning: it cannot tell a cursor that a recovery has lost (R7), and a later change overwrites it while the floor is still below that change |
| Let the client skip, by a field of the notice | Clients of 0.2.0 would still expire |
| List in the header the positions that records without changes follow, with epochs | Chosen. The replica sends an empty range, which every client already accepts. A put executes one more comparison |

An exact list would grow with each floor record of a busy partition, so it has 16 entries. The oldest stays because the floor reaches it next, and the newest because an idle partition's last change is among them.
It also covers scrubs and epoch starts, whose deletion expires a caught-up cursor at feature level 2. `IdleCursorTest` has the scenarios.

Three seeds of the next campaign failed on 89a0711b:

| Seed | Cause |
| --- | --- |
| 17205423 | The workload judged a new watch's expiry by the previous watch, in another partition. Fixed |
| 17206200 | The cursor at 147 was below the floor 626, and both members lacked its record. A replica with older history joined before the reader saw the error, and `FeedMatchesLog` counts it. The checker is unchanged |
| 17201565 | Two nodes trimmed a record about 0.1 s early. Its primary had been frozen for 0.2 s just before, so its time is probably too early. Open |

## Keeping the log through a snapshot

The archive could already hold ranges before a gap, after a lost file. The journal cannot. Holding detached runs there was rejected: the archive orders files by id, so a late run would override copied history.
An install now waits until the log's records are archived, which ends the journal segment early, and a manifest then says how much the next reset keeps.
The manifest precedes the state's commit, so a crash between state and log keeps the same records, and never one that a recovery has lost. It needed no new journal entry.

At first a replica with lost records kept none. Five seeds, four of them in one campaign, failed `HistoryIsKept` for that: the map merges old recoveries, so a replica that has missed five restarts takes good records for lost, and dropped the certain ones before them too.
It now keeps and serves those.
Another seed lost a trim mark: a full disk cannot wait for a manifest, and lost power before the next one. The trim that precedes a reset is now a journal entry.

Keeping the history through the deletion of a damaged replica would make rule 4 needless there. It was not built, because the replica would need room for two states.

## The last two deletions without a confirmation

The first version exempted two cases from rule 4, because "writes outrank history". Neither needed the exemption.

| Case | Change | Rejected |
| --- | --- | --- |
| A blocked partition needs an outvoted replica | Its log is right and only its state is wrong. The order, which the learner recognizes by `awaitsJoin`, now makes it take a snapshot as after lost records, and that keeps the log. No frame changed, so it also works under an earlier primary | A confirmation by the primary alone: one trim then leaves a gap |
| A nearly full node has an outdated or unassigned replica | It asks like any other. Its trim mark made it need a complete member, so any gap would have kept its disk full. It now needs only its stored records on the members. Every such deletion was allowed before, as a trim, so the model covers it | Deleting the state and keeping the log: it needs a stored form of a replica without a state |

The cost of the first is room for two states. The cost of the second is that a last copy keeps its state on a full disk until the gap ends.

A node with an unreadable sector was refused for a gap in any partition, since the leader did not know what it stored. Its request now lists the lowest index of each log, and members in a gap report where theirs starts.

## An earlier map cancelled a snapshot

In seed 18204773 of 5cb6ccf0 a drain never ended. A new learner got its order for a snapshot before the map that assigned it, and then an older map, which cancelled the download. The primary waited for ever, and that move held the slot of the others.
At level 2 the same map led to a deletion, which checks the epoch. The cancellation that replaced it did not, and now does.

## Results

All on a busy 32-core machine, so none of these is a timing.

| Check | Result |
| --- | --- |
| The four scripts of the bugs, on real processes | Pass. The first reached its trigger only once it drained the unmounted node; 0.2.0 then lost the history |
| 15 scripts of earlier history bugs | Pass |
| A cluster of 0.2.0 with trims: upgraded, one node back and forth, finalized, and a gap read by both releases' clients | Both get `UNAVAILABLE` in the gap, and `CURSOR_EXPIRED` after the declaration |
| 2,048 partitions on three nodes, `retention_bytes=8MiB`, about 500 writes/s, one node rebuilt | Six starts from `earliest` succeed. The floor records are 30 to 45 a second from each node, or a sixth of all records at this low rate |
| 700 seeds with denser disk faults, snapshots after 4 KiB of log, and 285 upgrades in mid-run | No failure. 47 declarations, 616 snapshots that kept history |

Ordinary seeds rarely produced a gap (1 of 400), because a small log is replayed whole. The fault `last_history_copy` was added for that.
The first liveness check was wrong: it required a complete member in all partitions at one instant, which continuous trims never allow. Two seeds failed it.

A put executes one more store and two comparisons, and a partition whose primary is complete sends no message for the floor. Neither was timed.
