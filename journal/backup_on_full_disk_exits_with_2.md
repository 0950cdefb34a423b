# A disk error counted as invalid input

`backup_on_full_disk_exits_with_2` was found by a model tester of the operator's tools.
On a file system without free inodes, a continuous backup exited with 2, after which a supervisor does not restart it.

**Cause.** Every `FileSystemException` was mapped to exit code 2. Java throws that class also for `ENOSPC`, `EIO` and `EROFS` from `open`, `mkdir` and `rename`.

**Fix.** Only a missing, existing, forbidden or malformed path gives 2, and every other error 3. That holds for all commands, so `host run` also restarts a server that meets such an error at its start.

**Limit.** Java identifies some errors of a path only by their text. In a translated locale they give 3, which is the safe direction.

**Test.** `ErrorReporterTest`.
