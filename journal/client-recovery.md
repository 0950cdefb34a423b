# Budgets for a client's recovery traffic

Probes and route watches from 12,000 clients [overloaded nodes that were merely slow](scale.md#probes-that-cause-the-stall). A recovery budget, a request pacer and a stall threshold
were added against that. `06eb7f0e` replaced them with standard mechanisms. They were not timed against each other.

| Question | Mechanism |
| --- | --- |
| When is an attempt stalled, or a link silent? | RFC 6298's estimate, between 250 ms and 2 s |
| When is it repeated? | Exponential backoff with full jitter |
| How many repetitions may a client send? | Ten tokens, one more each second and per ten successes, and four after a recovery |
| How much may be in flight? | The node's byte window |

Retries and reconnects have one budget, and watches, polls and probes another, so that neither starves the other. Renewals and releases need no token. `RecoveryTrafficTest` counts the frames.
