# `get --json` omitted the TTL

Found by a model tester who followed up [the same gap in `scan`](scan_json_omits_ttls.md). A copy of the key was permanent.

**Cause.** The command printed the client's `KeyValue`, which has no TTL or lease.

**Fix.** `get` and `scan` share one method that adds `ttl_ms` or `lease`. Writing it showed two faults of `scan --json`. It printed the lease as a number, where the manual promises a string.
And it printed the origin of a restored key as its lease, in place of its TTL, so `import` omitted every such key.

**Tests.** `ScriptCommandsTest.printsWhatEndsAKey`, and `BackupCommandsTest.restoresBackupTakenUnderLoadIntoClusterOfAnotherSize`.
