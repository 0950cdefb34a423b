# The last copy of the history was unassigned after a start without its volume, or on a stale report

**Found by** a model tester of disk faults. Two disks of a partition were replaced. Before they had copied the history, the third node was off for longer than
`rebuild_delay`. It was unassigned, deleted its replica on its return, and cursors within the retention expired. There were two triggers.

**Cause 1.** The node had first restarted on its empty mount point, and answered that it had nothing older. The others then reported their history as complete,
as did a replica that lacked nothing.

**Cause 2.** The leader read a partition that a report did not list as complete, also if the report was older than the replica.

**Fix.** A replica whose search has ended with history still lacking reports `SOURCES_EXHAUSTED`. That releases a surplus node only if the node has never changed its store.
Otherwise the node stays assigned while a target is searching and no replica is complete. The primary also prefers its log to a snapshot for such a node until it has answered.
A report lists the partitions in which its sender is in sync, and the leader counts the others as missing.

**Cost.** If every replica lacks history and a node that once changed its disk dies, that node stays assigned until it returns, is declared lost or removed, or the history has expired.
Status names the node and the command. A running node on a wiped disk delays nothing.

**Remaining limit** (from reading). A node that is unassigned *while it runs* on the empty mount point, or whose replacement joined before it stopped, still deletes the volume's replica later.
The leader cannot tell that directory from a wiped disk. Covering it needs a node that offers an unassigned replica's history before deleting it, which was not attempted.

**Test.** `HistoryRepairTest.keepsNodeThatAnsweredFromEmptyMountPoint` and `NodeLinksTest.ignoresReportThatPrecedesJoin` fail without the fix.
`replacesNodeOnItsFirstStoreIfHistoryIsLost` checks that the replacement still ends.
A simulated test that dropped the new replica's reports passed without the fix, because a dropped frame resets the connection.
