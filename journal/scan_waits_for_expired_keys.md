# A scan waited for the expiry of every key in its range

Seen in an overload run, and shown by a model tester of the known issues. After 300,000 keys expired at once, a scan of their prefix failed at its timeout of 10 s.

**Cause.** A scan had each due key expired by a record, in [paced turns](mass-expiry.md) of 256 keys and one commit each. Hiding the keys had been rejected, because a new primary's clock can be behind.

**Fix.** No primary's clock is behind the time of a committed record. So a scan skips the keys that were due at that time, and one turn suffices to commit such a record. The sweep removes the keys as before.

The page then differs from the state at its index. A snapshot of the feed needs that state, or its reader would get the expiry of a key that it never had. So a flag of the request permits the skipping, and only
plain scans and prefix deletions set it.

**Limits** at that time, some of which [a later fix](expired_keys_stall_scan_and_backup.md) removed. A scan still reads the rows that it skips, once. Snapshots, backups and the scans of earlier clients wait for the expiry, as does a scan of keys whose leases are due.

**Test.** `MassExpiryTest.scanSkipsDueKeysThatNoLaterPrimaryReturns`.
