# Readers hung while a repairing replica could not reach a peer

Found by a model tester of [the wait for a repair](cursor_expires_during_archive_repair.md), which caused it. All replicas had lost the same records, and the link between two was cut. An old cursor got no error, and a start from `earliest` failed.

**Cause.** A replica made readers wait until every running peer had answered its request for history, also one that it could not reach.

**Fix.** It does not wait for a peer that it suspects. As for a join, it also stops after three failed downloads once another peer has sent all it has.

**Failed attempt.** The limit on failures alone did not pass the tester's script, because each failure takes 15 s.

**What remains.** The script failed in one of two runs. There the cursor expired after about 50 s, but a start from `earliest` fails in that time. By reading, a replica's one download goes to the unreachable peer
for 15 s at a time, so it asks the other peer late. Preferring reachable sources, and cancelling a download from a suspected one, was not tried.

**Cost.** The race that the earlier entry names for a stopped peer now applies to a suspected one too.

**Tests.** `ArchiveRepairFeedTest.expiresCursorAlthoughTwoReplicasCannotReachEachOther` fails without the limit. `expiresCursorSoonIfTheLinkBetweenTwoReplicasIsCut` covers the cut link.
