# Two faults in the handling of files at a start

Model testers found them by reading the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An unreadable `identity` or `owner` file ended the node at every start | They were read before [the handling of failed reads](unreadable_journal_sector_prevents_start.md) began | The read is repeated there, so the node is rebuilt only once the manager leader confirms | `keepsStoresUntilUnreadableFileIsReadable` and `replacesStoresOnceUnreadableFileIsRecordedAsDamage` of `NodeDirectoryTest` |
| A manager's second damaged log replaced the first | Both were renamed to `raft.log.damaged` | The earlier file gets a number | `RaftLogFileTest.keepsEarlierDamagedFiles` |

An unreadable owner file is not simply written again, because it may belong to another node's volume.

A third lead did not reproduce: that RocksDB reports a failed `stat` of a table as a corruption. Version 11.8 opened a database while every `stat` of a table's path failed with `EIO`, and a failed `open` was no corruption.
