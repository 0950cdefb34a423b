# Importing the output of `scan --json` made keys permanent

`scan_json_omits_ttls` was suspected by a model that read the code.
The manual offers that output as input for `import`, but it had neither TTLs nor leases.

**Cause.** The command printed the client's `KeyValue`, which has no TTL, although the nodes send it with each row.

**Fix.** The command prints the rows themselves, with `ttl_ms` or `lease`. `import` omits a line with `lease` and says so, as `export` does.

Adding fields to `KeyValue` was rejected, because it would change a public record.

**Limit.** Files that an earlier release printed have no TTLs. [`get --json`](get_json_omits_ttl.md) and a node's files of lost records had the same gap.

**Test.** `ContinuousBackupTest.makesNoKeyOfAScanPermanent`.
