# A put of one key stopped every backup

`marker_key_blocks_backups` was found by a model tester of the operator's tools.
After an application had written `tenure/restore-in-progress`, every backup exited with 1 and blamed an incomplete restore.

**Cause.** Release 0.1.0 marked an incomplete restore with that key. Backups and restores still honored the key alone, although it is an ordinary one.

**Fix.** The entry counts only with the value that 0.1.0 wrote: a manifest of format version 1 with a valid checksum. A restore looks for it only in backups of
format version 1, since later ones are not taken from such a cluster. The error names the key.

Refusing writes of the key was rejected, because it would break programs and leave existing keys in the way.

**Limit.** A client that stores such a manifest under that key still stops backups, until the key is deleted.

**Test.** `ContinuousBackupTest.backsUpAnApplicationsValueOfTheMarkerKey`. `BackupCommandsTest` now writes the real marker instead of an arbitrary text.
