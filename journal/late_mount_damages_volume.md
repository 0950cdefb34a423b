# A volume that was mounted below a running node was damaged

**Found** in the documentation, which warned that a node on an unmounted volume takes acknowledged writes on the mount point. A model reproduced it on processes while fixing R7.

**Symptom.** Two of three nodes started before their volumes were mounted, rejoined on the mount points and took writes. A restart onto the volumes loses nothing: those writes have the usual
copies, and R7 waits for the stores that took them. But the volumes were mounted while the nodes ran. Both nodes overwrote archives and a RocksDB table on their volumes, halted,
and found the volumes damaged at the next start. That could have hit the only intact copy.

**Cause.** Open files stay on the hidden directory, while every new file, rename and deletion resolves its path again, and so reaches the volume.

**Fix.** `FileSystemDirectory` remembers the device and inode that it opened, and checks them before each operation by path. So does every RocksDB flush, each write of the identity, and the node once a second.
The node exits with 3, and its supervisor restarts it on the volume. The same check protects a manager's file.

Opening everything below `/proc/self/fd/N` would leave no window, but would put such paths in every message and defeat tools that select files by path. Refusing an empty directory under a known name would end the documented replacement of a disk.

**What remains.** A RocksDB flush or compaction that runs at the mount, or starts within a second of it, can still write a table to the volume. The checksums then reveal the damage.

**Cost.** One `stat` per file that is created, renamed or deleted.

A flush that the node requests fails with an exception. One that RocksDB starts by itself halts the JVM, because a listener cannot cancel it.

**Test.** `AdminCommandsTest.exitsWithoutChangingVolumeThatIsMountedOverItsDirectory`. Its first version ran the node in the test's JVM, which such a halt ended.
On a separate process it then showed that closing RocksDB rewrote the volume's manifest and deleted a table. The store now stops its background work and stays open in that case.
