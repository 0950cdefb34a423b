# A mass expiry stalled scans and backups

A model noted it with [the fix for scans](scan_waits_for_expired_keys.md). After a million keys of one partition had expired, a scan failed at a timeout of 1 s and a backup at one of 2 s. The default of 10 s needs several times as many keys.

**Cause.** A page could not end at a skipped row, because the client continues after the last row that it got. So one call read every expired row of its range.
A snapshot's page must equal the state at its index, so it waited for their expiry, and that was no progress to a backup.

**Fix.** A page may be empty and name the key to continue from. A scan's page ends after 1 MiB of skipped rows. A snapshot's call waits for one turn of 256 expiries, and its page then ends at the next due key.
The request has a flag for this, so an earlier client gets the same pages as before. An earlier node ignores the flag.

**Rejected.** Putting the due keys into a snapshot's page. That equals the state at its index, but a watch or a backup would show keys after their TTL.

**Cost.** One round trip per 1 MiB of skipped rows, or per turn of a snapshot. A snapshot still ends only once the due keys of its range are removed, and its reader gets those removals.

**Limits.** A page with a key whose lease is due still waits for the expiry of all due leases.

**Tests.** `MassExpiryTest.scanEndsItsPageAmongManyExpiredKeys` and `ScanTest.continuesAfterPagesOfOnlyExpiredKeys`. The script that showed the bug passes, and was removed.
