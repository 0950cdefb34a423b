# Tokens fell after the restore of an early backup

`tokens_fall_after_restore_of_early_backup` was found by a model tester that followed up leads. A restored cluster was restarted and backed up within 17 s. A restore
of that backup started 204 days ahead of the clock index, and the next restore of another backup below it.

**Cause.** Any lead of the backup's index over its clock, and any lag of `init`'s clock, added 2^44.

**Fix.** `init` waits for a lead or lag of up to two minutes, and then starts at the clock index. New restored clusters [no longer get that lead](tokens_fall_after_second_restore.md).

**Test.** `ManifestTest.waitsForAClockThatIsJustBehindTheBackupOrItsIndex`.
