# A start at a time failed after a rebuild

`time_start_fails_after_rebuild` was found by a model tester of the fixes to replication, also as `time_start_fails_if_primary_lacks_history`.
On a healthy cluster with a quiet partition, the reader got `UNAVAILABLE`.

**Cause.** A regression of [the first fix of time starts](time_start_repeats_earlier_changes.md), which let only a primary answer with the end of its log. A rebuilt primary lacked the
history, and the secondaries that had it refused.

**Fix.** The reader carries the confirmed index to whichever replica searches.

**Test.** `FeedTimeTest.startsAtTheEndOfAQuietPartitionWhosePrimaryWasRebuilt`.
