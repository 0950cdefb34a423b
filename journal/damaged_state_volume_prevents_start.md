# A node with `state` on its own volume could not move its stores aside

Found by a model tester of the storage engine. After one flipped journal bit, every start exited with `DirectoryNotEmptyException: state/values` and left another unusable `damaged/N`.

**Cause.** `Files.move` cannot move a directory with entries to another file system. It also deleted each source before its copy was synced, and needed room for the whole store on the data directory's disk.

**Fix.** `DamagedCopies` first renames the entries to `damaged/N.tmp` on their own volume, which takes no space and shows after a crash which copy to complete. It then copies the tree with syncs, renames the
result into the copy, and only then deletes the source. If the store would take more than half of the free space, or cannot be read, it stays on its volume and the copy links to it.

| Option | Verdict |
| --- | --- |
| Always copy | A small system disk or one bad sector would stop the node for good |
| Always link | `cp -a` and deleting `damaged/`, as the runbook says, would stop working where they worked |

A part that stays on its volume is reported and reclaimed like a copy. Deleting `damaged/` does not delete it, because the loss of the system disk looks the same.

**Cost.** The copy delays the node's start.

**Tests.** `NodeDirectoryTest.copiesStateFromItsVolume` and `keepsStateOnItsVolumeIfItCannotBeCopied`.
