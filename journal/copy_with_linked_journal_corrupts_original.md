# A started copy corrupted the original's linked journal

Found by a model tester of the assumptions about the environment. `cp -a` of a running node's directory keeps a linked `journal`. The copy exited with 2
after 10 s, as promised, but the original could no longer read what it acknowledged afterwards, and started empty at its next start.

**Cause.** Only the data directory was locked. The copy ran recovery on the live journal, which gave the spare segment a new salt, erased the tail and
rewrote the manifests. RocksDB's lock on `state` came too late.

**Fix.** A node locks `tenure.lock` in each store's directory before it opens or moves a store, and exits with 2 if another process has it. It does so for plain directories too,
since only the copy may have the link. The lock is taken after the owner check, so that it leaves no file on a foreign volume.

Reusing `DataDirectory` was rejected: it writes `pid`, for which a full journal volume has no space.

**Cost.** An empty file per store. A running node of an earlier release holds no such lock.

**Test.** `NodeDirectoryTest.refusesLinkToJournalOfRunningNode`.
