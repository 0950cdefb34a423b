# A mass expiry of large values still failed a backup

Found by a model tester of [the fix for expired keys](expired_keys_stall_scan_and_backup.md). With 300,000 expired values of 4,200 bytes, a backup made no progress for 10 s. With 3,900 bytes it completed.

**Cause.** A scan returned a resume key only after a page of 256 due keys. Larger rows fill the page's 1 MiB first.

**Fix.** A page that is full by its bytes counts too.

**Test.** `MassExpiryTest.scanEndsItsPageAmongExpiredKeysWithLargeValues` fails without the fix.
