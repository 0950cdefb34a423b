# A deposed primary resolved a start time too early

`time_start_repeats_earlier_changes` was found by a model tester that checked a recorded history. A reader with an old route asked a resumed, deposed primary,
and got 20 puts from over 2 s before its start.

**Cause.** A replica whose log had no change after the time answered with its own end. A deposed primary and a lagging secondary both pass the check `isCurrent`.

**Fix.** The reader first has the primary confirm a commit index, as for a start from `latest`, and only a replica that has applied it may search. Consumers' starts and `consumer reset`
use the same path. The cost is one round trip, and that the start needs each partition's primary. [The first attempt](time_start_fails_after_rebuild.md) confirmed on the node.

**Test.** `FeedTimeTest.deliversNoEarlierChangeIfDeposedPrimaryIsAskedForTheStart`.
