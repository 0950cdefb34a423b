# A failed `stat` made a node overwrite its journal

**Found** by a model that compared the code with the JDK's documentation. A preloaded library failed the first `statx` of each journal file with `EIO`, on all three nodes.
Each created a new log over the old one without a warning, and all 200 acknowledged keys were gone, in 3 of 3 runs.

**Cause.** `Files.isRegularFile`, `exists` and their siblings return false if the call fails. The same listing hid `raft.log`, and `Files.exists` hid `identity` and `owner`.
The backup had met this mistake before, and had fixed it at two sites with `Files.notExists`.

**Fix.** `FileStatus` has the same predicates, and only a missing path reads as absent. An error of the device is an `UnreadableDataException`, so a node or manager treats it as any failed read (R16):
it waits, repeats the call, and replaces its stores only after 15 s and with the leader's confirmation. `ArchitectureTest` forbids the JDK's predicates in servers and commands.

A failed `stat` can name a lock file, which is not probed: closing any descriptor of it would release the lock. Skipping every empty file instead hung `NodeProcessTest`, whose unreadable file has size 0.

## A bad sector in `identity` or `pid`

A replacement copies the old file first, because only a copy keeps its ACL. The copy reads the file, so one bad sector prevented every start. The earlier test's library failed `read` but not `copy_file_range`.
After a device error the replacement now continues without the copy, and keeps the owner, group and mode.

**Tests.** `FileSystemDirectoryTest`, with a link to itself for a failing `stat`, and `/proc/self/mem` for an unreadable file.
