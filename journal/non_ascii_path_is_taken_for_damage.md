# A change of locale made nodes discard intact stores

Found by a model tester of the assumptions about the environment. Nodes below a directory with an umlaut were restarted in `de_DE.ISO-8859-1`, and each moved its
stores aside. A name with a character above U+FFFF did the same in UTF-8.

**Cause.** RocksDB gets its path as a string, which JNI encodes as modified UTF-8. The JDK uses the locale's encoding, so the two named different directories, and
"No such file or directory" counts as damage.

**Fix.** RocksDB gets `/proc/self/fd/N` of the directory (`DescriptorPath`).
The same mistake was in `NativeCalls.openFile` and in the search of `/proc/self/mounts`, which missed such a mount point. Both now use the path's bytes, taken from its URI: `Path.toString` loses bytes that
the locale cannot decode.

**Cost.** One descriptor. Below such a path, RocksDB's messages name the descriptor.

**Test.** `RocksStateStoreTest.reopensBelowPathThatIsNotAscii`.
