# A retention of `1M` deleted backups and history

`retention_in_months_deletes_history` was found by a model tester that followed up leads. `backup --continuous --retention 1M` and the setting `retention=1M`
were accepted, and deleted everything older than a minute.

**Cause.** `Units` converts a quantity to lower case, so `M` meant minutes. Other tools use it for months.

**Fix.** `Units.parseDuration`, which parses every duration, refuses `M` and names the alternatives. Making all units case-sensitive was rejected: `30S` and `2H` are
unambiguous, and would stop a server that has them in its settings. The cost is that a setting of `30M` must be rewritten.

**Test.** `UnitsTest.quotesInvalidDuration`.
