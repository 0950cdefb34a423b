# `scan --json` printed a lease id as a number

Found by a model while it fixed [the same fields of `get`](get_json_omits_ttl.md).

**Cause.** The command printed the row's field as it was. The manual promises a string, because a lease id can exceed what a JSON parser with doubles keeps exactly.

**Fix.** Since `9e803a3a`, `get` and `scan` share one method, which prints the id as a string.

**Cost.** A script that expected a number must change.

**Test.** `ScriptCommandsTest.printsWhatEndsAKey`.
