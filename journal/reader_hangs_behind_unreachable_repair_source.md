# Readers hung while a repairing replica could not reach a peer

Found by a model tester of [the wait for a repair](cursor_expires_during_archive_repair.md), which caused it. All replicas had lost the same records, and the link between two was cut. An old cursor got no error, and a start from `earliest` failed.

**Cause.** A replica made readers wait until every running peer had answered its request for history, also one that it could not reach.

**Fix.** It does not wait for a peer that it suspects. As for a join, it also stops after three failed downloads once another peer has sent all it has.

**Failed attempt.** The limit on failures alone did not pass the tester's script, because each failure takes 15 s.

**Second cause.** The script still failed in one of two runs. A replica's one download went to the unreachable peer for 15 s at a time, so it asked the other peer late.
It now treats a suspected source like a stopped one: it starts no download from it, and cancels a running one between two chunks. In the simulator, the readers' wait fell from 14 s to under 1 s.
Merely preferring reachable sources was rejected, because the downloads of other partitions from the suspected peer would still hold the node's 16 slots.

A model tester noticed that the script's copy among the known issues cut no link, because its shim did not redirect connections. With a shim that does, it failed before this fix, and passed three of three runs after it.

**Cost.** A learner that has all the history of one source joins while the other is suspected, and copies the rest later.

**Tests.** `ArchiveRepairFeedTest.expiresCursorAlthoughTwoReplicasCannotReachEachOther` fails without the limit, and `asksReachableSourceWithoutWaitingForDownloadFromSuspectedOne` without the cancellation.
