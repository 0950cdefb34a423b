# Fenced writes failed while one link was cut

**Found by** a model tester of calls. The link between a lock's primary and a key's primary was cut, and they shared no partition. Fenced writes failed for as long as the test ran, although both partitions served and status said `healthy`.

**Cause.** The grant check had one route. Only nodes that share a partition watch their link, so nothing moved either primary.

**Fix.** A check that gets no answer in 2 s moves that primary's checks to a relay: first the lock's secondaries, then any running node (`CheckRouter`). The relay forwards each check by itself, unlike gets, and the lock's primary
confirms its role as before. So the answer still follows the queuing of its write (R18). One check at a time also goes directly, and its answer ends the detour.

**Rejected.** Reporting the link, so that the managers move a primary: that takes a partition from a healthy node, and any other pair of partitions may have the same two primaries.

**Cost.** On real processes the first write succeeded after 4 s. Each relayed check takes one more hop. A relay of an earlier commit refuses the frame, so the next one is tried.

**Tests.** `GrantCheckTest.checksThroughAnotherNodeWhileLinkToLockPrimaryIsCut`, `skipsUnreachableRelay` and `usesNoRelayedAnswerForLaterCheck`. Four tests silenced a lock's partition by holding one link, and now hold every route.
