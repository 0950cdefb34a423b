# A page future that the caller completed skipped its keys

Found by a model tester who followed up leads from reading. With `nextPageAsync().completeOnTimeout(null, ...)` and a short stall, a scan ended normally with 4,000 of 5,000 keys.

**Cause.** The scan delivered a page again only if its future had failed or been cancelled. It took every normal completion for a delivery, whoever made it.

**Fix.** A page counts as delivered only if the future's value is that very list. A feed reader's poll and a consumer's poll already inspect their futures' values.

**Cost.** None.

**Test.** `ScanTest.skipsNoKeyAfterAPageThatTheUserCompleted`.
