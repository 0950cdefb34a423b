# A named consumer lost its partitions during a snapshot on a slow link

Found by a model tester of the backup. At 3.2 Mbit/s a consumer joined again three times and delivered no row in 70 s.

**Cause.** Its commits and listings share a connection with the snapshot's pages, of which up to 16 MiB are pending. They timed out behind those, the instance released its shards, and the next session requested the same pages.

**Fix.** A call on a consumer's keys or locks has [the timeout rule of the pages](snapshots_fail_on_slow_link.md): it restarts while a large frame is arriving. The time inside a poll no longer counts towards `processingTimeout`, or the wait would have ended the lease instead.
The two consumers of the script then delivered 13,032 and 15,516 rows in 70 s without joining again.

| Other option, not built | Verdict |
| --- | --- |
| The backup's slow start | It counts rows, so empty partitions or small values open the window before large pages arrive |
| That rule for every call | An application's own calls would exceed their timeout |
| A connection for the pages | One more for each node and reader, and a gateway's clients have a budget of them |

**Cost.** On such a link, `poll`, `commit` and `close` can take as long as the pending pages, and a rebalance waits for that. An application's own calls on the same client still time out behind the pages.

**Test.** `SlowLinkSnapshotTest.keepsConsumerInstanceWhoseCallsWaitBehindPages`.
