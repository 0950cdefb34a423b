# A learner raised a lost-record alarm without a loss

**Seen once,** on two nodes, and no logs remain. So it is not known that this cause, found by reading and reproduced as a scenario, was theirs. The restart rule of that time also promoted before every member had reported, which gave such alarms.

**Cause.** The primary sent a record to its learners before its own sync. After a power loss a learner could have a record that no member had. R7 hears only from members, so the learner saved that unanswered write as lost.

**Fix.** Once its epoch has started, a primary sends a learner only records that it has synced.

**First attempt.** It sent the withheld records only while the partition had a learner. One that was proposed in between never got them, and four restart scenarios stalled.

**Rejected.** No alarm for records that the learner never saw committed. They may have been acknowledged, and every member may run on a recent copy of its disk.

**Cost.** A learner trails by one sync of the primary.

**Limit.** A replica that was required when the power failed, but is no member in the managers' map, can still raise a false alarm. So can one that was declared lost.

**Test.** `BaseIndexRulesTest.raisesNoAlarmOnLearnerWhoseDiskIsFasterThanThoseOfTheMembers`.
