# A backup never completed over 40 Mbit/s

`backup_never_completes_on_slow_link` was found by a model tester.
It exited with 3 after 23 s, and a continuous backup restarted its first snapshot without end.

**Cause.** Eight readers each requested 16 pages of 1 MiB at once. Those took longer than the call timeout, so they were discarded and requested again behind further late pages.

**Fix.** A `TransferWindow` limits each reader's pending rows. It doubles while pages arrive within an eighth of the timeout, and halves for a page that takes over a third.
`backup` and `export` start with 8 rows. Other readers start with the full window, and failures do not shrink it, because one unavailable partition would then block the others.

**Cost.** About 11 more round trips at the start of a backup.

**Limit.** The window counts rows, so a page can still have 1 MiB, and eight of them must arrive within `--timeout`. Large values that follow many small ones can overshoot once.
[A later fix](snapshots_fail_on_slow_link.md) removed this limit.

**Test.** `ReaderMemoryTest.requestsFewRowsUntilASlowStartHasMeasuredTheLink`. `ChangeLoaderTest` covers the window's rule.
