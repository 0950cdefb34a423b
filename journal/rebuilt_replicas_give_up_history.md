# Rebuilt replicas gave up the history, and its last copy was deleted

**Found by** a model tester who followed a lead from reading. Two disks of a partition were replaced, and the third node went down while they copied its history.
After `rebuild_delay` it was replaced, and on its return it deleted its replica. Status said `healthy`, and a cursor of 43 s expired.

**Cause.** A blocked partition admits learners without history. They asked only the in-sync members, exhausted each other, and never tried again.
The leader knew nothing of history when it unassigned the surplus replica.

**Fix.** A replica asks every assigned node, also one that is out of sync, and waits for one that is down. It reports to the leader whether its history is
complete, missing or limited by space. The leader keeps a surplus replica while no target is complete and one is searching, and status shows the partition as degraded.
A primary that still needs a follower's history does not prefer a snapshot for it, which would replace that log.

**Wrong guess.** Comparing first indexes on the leader does not work: retention deletes whole files, so they differ on healthy replicas.
And a replica that had finished became "missing" at each move, until it had asked the new node. A later source now counts only once it sends a record.

**Cost.** If no running replica has the whole history, a dead node stays assigned until it returns, is declared lost or removed, or the missing history has expired. Two of 300 simulator seeds
reached that state, so the simulated operator now declares such a node lost. Readers of that history get `UNAVAILABLE` meanwhile, not `CURSOR_EXPIRED`.

**Remaining limit.** A log is one range. A returning replica that ends before the primary's log begins gets a snapshot, and loses its older records.

**Test.** `HistoryRepairTest.keepsReplacedNodeThatHasLastCopy` and `reportsMissingHistoryUntilItIsCopied`.
