# Rebuilding a busy partition

In release 0.1.0 a rebuild restarted for as long as writes continued: retention deleted the log after the snapshot before its transfer had ended. A transfer also sent one chunk of 120 KiB per round trip,
which allows 60 MB/s at 2 ms and 6 MB/s at 20 ms.

| Decision | Reason |
| --- | --- |
| The primary holds its log from the order of a snapshot until the learner reaches the tail, or disconnects | A longer retention would only move the limit |
| A download keeps up to eight chunks, or 1 MiB, requested | That covers a round trip of 16 ms at the default rate, and bounds its memory |
| An empty learner gets a snapshot instead of more than 16 MiB of log | A replay shares the connection of live appends, and writes every record to the learner's journal |
| Rebuilds share one token bucket with backlog readers and scans | Separate limits add up on one disk |

The choice between log and snapshot first counted records. A preload in transactions has few, so it now estimates bytes.

These changes were not timed one at a time.
