# One scan of expired keys stalled the scans of other callers

Found by a model tester of the fix that [skips due keys](scan_waits_for_expired_keys.md), which had introduced it. After one scan over 1.5 GB of due values, other callers' scans waited for about 20 s.

**Cause.** The scan charged all skipped bytes at once to the node's token bucket, whose debt every bulk read waits for.

**Fix.** A page is charged at most 2 MiB, about the size of the largest one.

**Cost.** The reads of skipped rows are not paced, and occupy one of the two scan threads.

**Test.** `MassExpiryTest.skippedKeysDelayOtherReadsNoMoreThanAPage`.
