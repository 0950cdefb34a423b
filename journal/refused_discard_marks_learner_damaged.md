# A lack of space got an intact replica rebuilt

A model tester suspected it from the code, and the simulator showed it. A nearly full learner's urgent snapshot timed out, and it joined by replaying the log. When the third replica returned, it was evicted and deleted.

**Cause.** It asked for the deletion of its outdated copy with the message of a damaged replica. The primary could not grant that in a blocked partition, and kept the mark beyond the join.

**Fix.** The request has its own value. The primary grants it at once or forgets it; a learner that still lacks space repeats it. A primary of an earlier commit treats it as before.

**Test.** `DiskReserveTest.refusedRequestToDiscardDoesNotOutlastTheJoin`.
