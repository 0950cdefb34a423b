# Readers that subscribe again

## Problem

In a saturated cluster, 60% of the stacks of stalled event loops were in the feed. Readers left a node after 600 ms of silence, and subscribed again there or elsewhere. With 60 readers and 170 partitions,
that is 10,000 removals and as many subscriptions, which the node ran at once, outside its scheduler. So one stall caused the next. A reader doubled its timeout after each failure, but the first change reset it.

## Decision

- Subscriptions, the removals of a closed stream, and the redirects from a replica that is not current run in steps of 16 (`StreamSteps`). A redirect checks again at its step, so a replica that has recovered keeps the rest of its readers.
  Redirects after a recovery or a log reset stay immediate, because the feed's correctness needs them.
- A stream's timeout is three times the node's longest recent silence, and halves every 5 calm seconds (`SilenceTimeout`). From 600 ms on the reader polls the map, and leaves at once if the node is down.

**Rejected:** always waiting for the map, or for 2 s. It would end the first storm too, but a reader that is cut off from a healthy node would stall three times as long.

**Gain.** In `FeedFanOutTest.staysOnANodeThatIsRepeatedlyLate`, pauses of 400, 900, 1,500 and 900 ms move no subscription. The gain on real processes was measured only together with [admission by time](admission-by-time.md).
