# The time and principal of a change

Readers need to know when a change was made and by whom, and to start at a time.

| Option | Verdict |
| --- | --- |
| Derive the time from partition time | Partition time omits power failures, and each replica would compute another answer. Kept only for records without a time |
| Never let the recorded time decrease | One clock that is set to the future would mark every later record |
| Record the primary's wall clock and the principal before the cause | Chosen: one clock read, and 8 bytes plus the principal per record, from feature level 2. Its cost in throughput was not measured |

A start at a time is a binary search in each partition's log, so storage has no new index. If every retained record is later than the time, the answer depends on the last deleted one.

| Its time | Verdict |
| --- | --- |
| Assume that it is older than the estimated retention | The first version. After `retention` was raised, or replicas were rebuilt, a reader skipped deleted changes without an error |
| Refuse every such start | One idle partition among thousands would refuse all of them |
| Put the predecessor's time into each record | Bytes on the write path, and no answer for old records |
| Store an upper bound with each log's base | Chosen: the deleted file's newest record, or the time of a reset or of damage. It also removed a notice kind and a state of the reader |

Without a margin, the bound missed a deleted change by the drift between the wall clock and the store's clock, so it is discounted, and allows 1 s between wall clocks.

A start in the middle of the history took 14 to 26 ms with 1,000 puts in 64 partitions, and 246 to 462 ms with a million in 4,096. A start at the
latest change took 9 to 20 ms and 14 to 80 ms. The method is that of [application cursors](application-cursors.md#times).
