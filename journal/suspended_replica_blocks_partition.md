# A suspended replica kept a partition stalled

**Found by** a model tester of full disks. One replica had spent half of its reserve, and was [suspended](puts_consume_disk_reserve.md). Then the syncs of the only secondary hung, and the partition stalled until they returned or a spare joined.

**Cause.** A secondary is overdue only if another replica has the record. The suspended learner resumed only when the map showed a member down, and the primary hurried a learner only when it suspected its last secondary.
A member that answers pings but commits nothing met neither condition. A throttled learner had the same gap.

**Fix.** A partition also counts as blocked after 2 s without a commit, whatever the cause. Appends to learners carry that flag, and the primary restarts their streams when it changes. A learner with the flag catches up, and the existing rules
then evict the member that lacks its record. If the stall ends first, the learner suspends itself again and cancels its download.

| Option | Verdict |
| --- | --- |
| Mark the last secondary as overdue | A stall of all disks would evict healthy members afterwards |
| Let the learner see the stall in the appends' commit index | One that has discarded its replica gets no appends |
| Resume when the map shows the member as suppressed | Covers a hung disk only |

**Cost.** On real processes the longest stall was 2.5 s. During any stall of 2 s, learners copy without the rate limit. The flag is an optional last field, which older nodes ignore.

This fix at first [let a short stall fill the disk](needed_replica_replays_history_until_disk_is_full.md).

**Tests.** `DiskReserveTest.suspendedNodeJoinsWhenSyncsOfAnotherMemberHang` and `nodeIsSuspendedAgainIfStallEndsBeforeItJoins`.
