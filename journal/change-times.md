# The time and principal of a change

Readers need to know when a change was made and by whom, and to start at a time.

| Option | Verdict |
| --- | --- |
| Derive the time from partition time | Partition time omits power failures, and each replica would compute another answer. Kept only for records without a time |
| Never let the recorded time decrease | One clock that is set to the future would mark every later record |
| Record the primary's wall clock and the principal before the cause | Chosen: one clock read, and 8 bytes plus the principal per record, from feature level 2. Its cost in throughput was not measured |

A start at a time is a binary search in each partition's log, so storage has no new index. The time of a deleted record is unknown.
If every retained record is later, the start is therefore accepted only within the node's estimated retention. That estimate is exact for
deletion by age. Under a byte cap, or after every replica's disk was full, it can be too long, and the reader then starts at the earliest change.

A start in the middle of the history took 14 to 26 ms with 1,000 puts in 64 partitions, and 246 to 462 ms with a million in 4,096. A start at the
latest change took 9 to 20 ms and 14 to 80 ms. The method is that of [application cursors](application-cursors.md#times).
