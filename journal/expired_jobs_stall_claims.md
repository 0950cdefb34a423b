# Claims timed out behind jobs that expired together

Found by a model tester of the server's calls. After a million jobs of one queue had expired, claims got `outcome_unknown`, and the next live job was claimed after 26 s.

**Cause.** [The fix for scans](expired_keys_stall_scan_and_backup.md) had missed claims. Each expired key became a candidate, and was loaded and expired in a record of its own.

**Fix.** A queue's read skips the keys that were due at the time of the last applied record, as a scan does. A later put offers such a key again.

**Cost.** The read still passes over those keys once, 1 MiB at a time. The feed can show a grant before the expiry of a job that the claim passed over, so [a check of the simulator changed](weakened_checks.md#claims-among-due-jobs).

**Test.** `MassExpiryTest.claimSkipsDueJobsUntilTheyArePutAgain` fails without the fix.
