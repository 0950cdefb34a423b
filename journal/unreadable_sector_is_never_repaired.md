# An unreadable sector ended the node again and again

Found by a model tester of the storage engine. One sector of an archive file or of the value log failed with `EIO`. Each read ended the process without naming the file, and nothing was repaired.

**Cause.** Only a bad checksum or a short file counted as damage. Disks and checksumming file systems report damage as a failed read.

**Fix.** `FileSystemFile.read`, which all of Tenure's own store files use, repeats such a read once and then throws `DataDamagedException` with the file and offset. The existing repairs take over from there. The errors
are `EIO`, `EBADMSG`, `EUCLEAN`, `ENODATA` and `EILSEQ`. RocksDB's two kinds of read are classified alike. A failed write or sync still ends the process.

In the value log, such a failure is the damage of one row. The garbage collector, which reads many records at once, reads them again one by one and relocates an unreadable one as zeros. That fails its checksum later, and the bad sector is freed.

**Cost.** A device that fails two reads and then recovers causes a needless repair. None deletes a last copy.

**Tests.** `FileSystemDirectoryTest.reportsUnreadableSectorAsDamage`, `ValueLogStoreTest.confinesUnreadableRecordToItsRowAlsoWhenItIsRelocated` and `RocksStateStoreTest.classifiesErrorsOfOperatingSystem`.
