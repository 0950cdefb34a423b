# The cursor of an idle watch expired

Found by a model tester of the feed. A watch's partition got one write that did not match. The watch delivered no batch in 75 s, and the cursor that it had saved expired while it ran.

**Cause.** It passed on every 30th push without changes, and assumed one every 2 s. A node sends one only if the partition has advanced, so the interval was 30 writes.

**Fix.** The watch keeps its last such advance, and delivers it a minute after its last batch.

**Cost.** None.

**Test.** `WatchProgressTest.advancesItsCursorPastASingleOtherWriteWithinAboutAMinute`.
