# A deposed primary resolved a start time too early

`time_start_repeats_earlier_changes` was found by a model tester that checked a recorded history. A reader with an old route asked a resumed, deposed primary,
and got 20 puts from over 2 s before its start.

**Cause.** A replica whose log had no change after the time answered with its own end. A deposed primary and a lagging secondary both pass the check `isCurrent`.

**Fix.** Such an answer now needs a confirmed commit index, like a start from `latest`, and the search continues up to it. A secondary refuses, and the reader asks the next replica.
Consumers' starts and `consumer reset` use the same search. The cost is one round trip, and that a partition without a later change needs its primary.

**Test.** `FeedTimeTest.deliversNoEarlierChangeIfDeposedPrimaryIsAskedForTheStart`.
