# A restore failed over 10 Mbit/s

`restore_fails_on_slow_link` was found by a model tester.
It exited with 3 after 22 s, although the link carried data throughout.

**Cause.** Eight loaders each sent 4 MiB at once, which took longer than the call timeout. The whole remainder was then sent again behind the expired requests.

**Fix.** Each loader limits its unanswered bytes, also those of a repetition, with a `TransferWindow`. That starts at 16 KiB, doubles after a fast batch, and halves after a slow one. `import` shares the loader.

**Cost.** Eight more round trips at the start.

**Limit.** One value from each of the eight parts must arrive within `--timeout`.

**Test.** `ChangeLoaderTest.sendsNoMoreThanASlowLinkCarriesWithinTheTimeout`.
