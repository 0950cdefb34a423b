# History that was deleted above the reserve was not copied back

**Found by** a model tester of the storage engine. Another file left each node in turn 1.5 reserves of free space for a few seconds. Each archive
went to zero and stayed there while status said `healthy`, and a cursor of three minutes then expired with a retention of 24 h.

**Cause.** Retention deletes history below two reserves, but a node restored it only after it had been below one. More generally, each trigger of a
download (start, snapshot, damage, full disk) was an event that led to one attempt, and the outcome was recorded nowhere.

**Fix.** The log's base already shows that history may be missing (`LogStore.mayLackHistory`). `HistoryRepair` examines that five times a second, and copies until
every other assigned node has answered that it has nothing older. It also fixes [space that returns in steps](history_copy_stops_when_space_returns_in_steps.md)
and [rebuilt replicas that gave up](rebuilt_replicas_give_up_history.md).

**Rejected.** Setting the old flag at each deletion. A node whose history is bounded by its disk deletes a file every few minutes, and would copy each one back.
The store instead remembers the size limit at its last deletion or refusal, and reports capacity once that limit has risen by an eighth.

**Cost.** A node can stay up to a ninth below its limit. While it has no room, status does not report its shorter history; the counter of early deletions does.

**Test.** `HistoryRepairTest.copiesHistoryThatWasDeletedAboveReserve`.
