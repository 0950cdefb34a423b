# A volume that was mounted below a running node was damaged

**Found** in the documentation, which warned that a node on an unmounted volume takes acknowledged writes on the mount point. A model reproduced it on processes while fixing R7.

**Symptom.** Two of three nodes started before their volumes were mounted, rejoined on the mount points and took writes. A restart onto the volumes loses nothing: those writes have the usual
copies, and R7 waits for the stores that took them. But the volumes were mounted while the nodes ran. Both nodes overwrote archives and a RocksDB table on their volumes, halted,
and found the volumes damaged at the next start. That could have hit the only intact copy.

**Cause.** Open files stay on the hidden directory, while every new file, rename and deletion resolves its path again, and so reaches the volume.

**Fix.** `FileSystemDirectory` remembers the device and inode that it opened, and checks them before each operation by path. So does every RocksDB flush, each write of the identity, and the node once a second.
The node exits with 3, and its supervisor restarts it on the volume. The same check protects a manager's file.

Refusing an empty directory under a known name would end the documented replacement of a disk.

**RocksDB.** A flush or compaction that ran at the mount, or began within a second of it, still wrote its table to the volume. A model reproduced that in a test, by replacing the directory after the flush's check.
RocksDB now always gets its directory as `/proc/self/fd/N` (`DescriptorPath`), which a mount does not redirect. Its errors are translated back to real paths. A sync of a directory is checked too, since it could have synced the volume instead.

**What remains.** For Tenure's own files, the check and the operation are two system calls. A mount between them redirects that one operation. This was not reproduced.

**Cost.** One `stat` per file that is created, renamed or deleted.

A flush that the node requests fails with an exception. One that RocksDB starts by itself halts the JVM, because a listener cannot cancel it.

**Test.** `AdminCommandsTest.exitsWithoutChangingVolumeThatIsMountedOverItsDirectory`. Its first version ran the node in the test's JVM, which such a halt ended.
On a separate process it then showed that closing RocksDB rewrote the volume's manifest and deleted a table. The descriptor ends that too.
`RocksStateStoreTest.leavesDirectoryUnchangedThatReplacesItsOwnDuringFlush` and `FileSystemDirectoryTest.refusesToSyncDirectoryThatWasReplaced` cover the rest.
