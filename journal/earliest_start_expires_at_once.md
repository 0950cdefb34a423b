# A start from `earliest` expired at once

Found by a model tester of the feed. While a busy cluster deleted history, 24 of 24 starts failed with `CURSOR_EXPIRED` within 2.5 s.

**Cause.** The start is in the file that is deleted next, and nothing kept that file until the reader had passed it in every partition.

**Fix.** A node recognizes the search for the earliest record by its empty range, so earlier clients profit too. It then defers the deletion of each file that becomes due, until half of the retention or an hour
has passed since the last such search before that. A later search starts after the deferred files, so repeated starts extend no file's life. The 12 starts of the script then all reached the end.

| Option | Verdict |
| --- | --- |
| Move the start when it expires | A saved cursor would skip changes silently |
| Hold records for a subscription | A named consumer stores its start and opens another reader, and a slow reader would hold them without end |
| Pause all deletion after a search | A periodic job would stop the retention |

**Cost.** After such a start, a node can have 1.5 times its history, also above `retention_bytes`. A shortage of space or a restart ends the deferral. A reader that needs longer than it to pass the oldest files still expires.

**Tests.** `EarliestStartTest`. `FeedMatchesLog` now lets a start from `earliest` omit deferred records, as it does deleted ones; that test bounds the omission by the retention.

## A regression

A model tester found `deferred_deletion_loses_history_after_space_returns`. Deletions for a short lack of space were deferred too, and then took place on all replicas together, although the space had returned.
At first such a deletion was no longer deferred, so a start from `earliest` expired at once again where free space limits the history. Now it is deferred, and cancelled once its file is no longer due.
The tests are `deletesNothingForAShortageOfSpaceThatHasEnded` and `keepsAStartWhileFreeSpaceLimitsTheHistory`.
