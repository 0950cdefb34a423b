# A consumer's poll never timed out beside large gets

Found by a model tester of [the fix for snapshots on slow links](consumer_loses_partitions_in_snapshot_on_slow_link.md), which had caused it. The consumer's own partition was down, and another thread got 1 MiB once a second. `poll` and `close` had not returned after 30 s.

**Cause.** Any slowly arriving frame, on any link of the client, restarted the timeout of every call on a consumer's keys.

**Fix.** Only a slow frame on a socket on which a snapshot's scan waits does so. Without a snapshot, every call keeps its timeout.

**Test.** `SlowLinkSnapshotTest.timesOutConsumerCallBesideSlowGetsWithoutSnapshot` fails without the fix. Its first versions passed without it: stuck disks or a dead secondary also stopped the gets, and dropped requests were forwarded through another node.
