# `import` reported a conflict for a key that had just expired

`import_reports_conflict_for_absent_key` was found by a model tester of the operator's tools.
A repeated import of 20,000 keys with short TTLs exited with 1, omitted about 120 keys, and advised `--overwrite`.

**Cause.** After a put with `ifAbsent` had failed, the command read the key to compare its value, and counted an empty result as another value.
The key can expire or be deleted between the two calls.

**Fix.** An empty read repeats the put.

**Cost.** One more put for such a key. The loop continues only while another client keeps creating and deleting it.

**Test.** `ContinuousBackupTest.importsKeyThatDisappearsAfterItsFailedPut`.
