# A node that restarted on a nearly full disk could not delete its history

**Found by** a model tester of the storage engine. A node was killed, and other files took most of its free space. After the restart it went to zero bytes and hung, although it held 100 MiB of checkpointed history.

**Cause.** How far a log is checkpointed is not stored. After a start every archive file was pinned until the first checkpoint, which had to write the replayed rows and waited for space.

**Fix.** Before any replay, each log is marked as checkpointed up to its stored state. The mark stops at the stored commit index, because it also marks records as committed, and the state has not been compared with the log yet.

**Rejected.** Marking each log when its replay starts. Replay runs 32 logs at a time and can block, and the waiting logs pin the same files.
Keeping the last applied record for the comparison would let every idle partition pin a file; replay already tolerates its absence if it is committed.

**Cost.** None.

**Test.** `RejoinTest.deletesCheckpointedHistoryBeforeFirstCheckpointOfNewProcess`.
