# A file of lost records omitted TTLs

Suspected by reading, and shown on real processes by a model tester of the known issues. A put with a TTL of 10 minutes looked like a permanent one, so an operator would have repeated it as such.

**Cause.** The file had no column for an effect's deadline.

**Fix.** Version 2 of the file adds `ttl_ms` as its last column, with a put's TTL or a lease's period. A deadline would be useless, because partition time is no date.

**Test.** `LostRecordFilesTest`.
