# Old disks (R7, R19)

## The problem

Release 0.1.0 promoted the longer log of any two restarted members that still had their store id. Three faults followed, all on real processes.

| Fault | Cause |
| --- | --- |
| With the primary paused, two secondaries restarted from older copies. Writes vanished and a token was reissued | A copy carries the store id, so nothing told it from the original |
| A sole survivor with every record needed `--accept-data-loss` after a restart | One report was never enough, because it might be such a copy |
| One start on an empty mount point made a whole disk worthless | The managers remembered only a node's last store id |

The simulator missed the first because it gave one node at a time a bad disk, which was the documented assumption. It missed the others because
its operator recovered by force wherever the manager asked for it. Now the operator does so only if no in-sync disk is whole, by the simulator's own record.

## Recognizing a copy

Each journal has a counter, and the managers keep the highest that a heartbeat reported. A first wording of that rule failed in a model checker in several ways:

| Hole | Clause |
| --- | --- |
| Two copies that are newer than their stored counters outvote an intact member that is about to report | Wait for every member, or for `recovery_timeout` |
| A dead machine is never known to be lost | `tenure node declare-lost` |
| A member that is judged old may still have the best log | It reports, and can be promoted |
| An undamaged disk is judged old if its node acknowledged before it synced its new incarnation | The node starts its services after that sync |
| Tokens repeat, and a cursor resumes at another record, after a loss that nobody noticed | Every such promotion raises the base index, and cursors name an epoch |

The counter rises with every batch, not only every second, which costs about 5 bytes a batch. Every manager entry carries the counters that are
not stored yet, so there is no separate path for a node's failure or registration. Under load, a copy is therefore detected unless it is from the
last heartbeat interval. The price is one sync a second on an idle node, where it was one a minute, and one manager entry every 2 s.

## How long to wait

A survivor that restarts intact while its peers are gone looks exactly like one that restarts from a recent copy while an intact peer is paused.
No rule can promote the first and refuse the second, so someone has to supply the missing fact.

| Option | Result in the model |
| --- | --- |
| Two intact reports suffice at once | Loses writes although the intact member is about to report |
| All reports, or a timeout after one intact report | One recent copy loses writes, in 8 steps. Release 0.1.0 survives that |
| **All reports, or a timeout after two intact reports** | No loss with one rollback (27 million states). Two recent copies lose writes if the third member stays away |
| All reports, without a timeout | No loss while an intact disk is registered, but one dead machine after a power loss needs an operator |
| A clean-shutdown marker on disk skips the wait | Unsafe: an old copy can carry one |
| A final counter in the managers at shutdown skips the wait | Safe, but no help after a power loss, so not worth a clause |
| Peers remember each other's acknowledgements | Not modelled. The peers that saw them are the old or absent ones |

The 10 s are a starting value, not a measurement.

## A store that returns

The managers keep a record for each store of a node: its id, its counter, and the incarnations whose data it holds. A member is intact if the store in use
lists its incarnation. A store is forgotten once no in-sync set lists any of them, which bounds the records.

The model got a second store per node, initially empty, and a restart that swaps the two. Without that step it still gives the 16,697,238 states that it gave before.

| Nodes, epochs, writes, restarts | Faults | States | Result |
| --- | --- | --- | --- |
| 3, 3, 1, 3 | Swaps, wipes, any rollback | 21,032,063 | No violation |
| 3, 2, 1, 6 | Swaps, so that all three nodes leave and return | 5,016,504 | No loss, with no exemption |
| 3, 3, 1, 4 | Swaps | 16,782,799 | The same |
| 2, 4, 1, 4 | Swaps | 2,627,184 | The same |
| 2, 2, 0, 4 | Swaps, two recorded copies, two explicit heartbeats | 8,299,887 | Every old copy is detected, and no whole store is judged old |
| 3, 1, 1, 6 | Swaps | 1,333,390 | A write can commit again from every state with an intact member |
| 3, 10, 4, 8 | Swaps, six copies, twelve heartbeats | 300,000 random walks | No violation |

Each simpler rule fails:

| Rule | Shortest trace |
| --- | --- |
| Forget the absent store, as 0.1.0 did | 2 steps: a whole store is judged old |
| One counter per node | 4 steps: the empty directory's counter overtakes the volume's |
| A returning store is intact for every incarnation | 9 steps: a store stands in for a member that joined and acknowledged on the other one, and a committed record is lost |
| The absent store keeps no counter | 6 steps: an old copy of it is not detected |

Refusing to start on an empty directory was rejected: replacing a disk is the same event, and must need no command. For the same reason R7 does not wait for
an absent store, so a recent copy beside two empty mount points is promoted, as it is beside two wiped disks.

A counter for each incarnation would also recognize an original after a clone of it had registered. It was rejected by reasoning: a copy from an
incarnation's last moments would stay undetected however long its successor had run.

## Parts of a directory

The model has one disk per node, so these are reasoned, and the first is simulated.

- An old state store is replayed from the log. If the log no longer reaches back, or contradicts it at a committed record, it is damage.
- An old archive lacks files that the manifest names, which costs only history.
- An old journal has an old counter. A journal of the node's other store can have a higher one, so a counter beyond the store's last incarnation also counts as a loss.
- A journal on its own, unmounted volume used to look like damage, and the node then moved its state aside. It now refuses to start.

## What it broke

The way out of a damaged last replica was to restart it and recover by force. R7 now promotes that replica again at once, so a forced recovery
is allowed while it runs, if no other member is intact.

The model syncs the journal before a member reports, and the first implementation did not. A wiped member could then be promoted, and so listed as intact,
with records that a power loss would still take. Comparing the two found that; the campaign had not.

Two broken variants of the store records were at first not caught, although they were wrong. In both, the leader seems to have applied a counter that it still had
in memory to the store, so that it was judged old for another reason. They were replaced by variants that skip the check itself.

## The campaign

With no limit on which disks failed together, 33 of 300 seeds ended in a forced recovery, and those runs check little. The fault now spares one replica
that has its data, and only its overlap with other faults removes the last one. Of 450 seeds, 14 then needed a forced recovery and 19 a declared loss, 3 left the assumption, and none failed.
