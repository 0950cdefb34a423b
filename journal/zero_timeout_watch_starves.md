# Unread watches starved one that was polled without a timeout

Found by a model tester who followed up leads from reading. While unread watches held the client's shared limit, a watch that was polled with a zero timeout got nothing for 20 s.

**Cause.** Beyond that limit a watch took changes only while a poll was waiting, and such a poll never waits.

**Fix.** A poll that finds nothing leaves its demand standing until the next changes arrive. Letting every empty watch take one push was rejected: thousands of unread watches would then each hold one.

**Cost.** A watch that is abandoned after an empty poll can hold one push beyond the limit.

**Test.** `WatchProgressTest.deliversToPollsWithoutATimeoutWhileUnreadWatchesFillTheSharedLimit`.
