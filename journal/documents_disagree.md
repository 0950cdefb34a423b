# The documents disagree in 16 details

Found by a model reviewer who listed every promise. Each was a rule that had been changed on one page only. The code decided each case; no promise of the README changed.

| Subject | What holds |
| --- | --- |
| Upgrade | The changelog's steps. deployment.md and the wire format no longer promise a rolling upgrade for every release |
| HTTP renewal | Every quarter of the period |
| An old cursor | `WRONG_CLUSTER` after a restore, which has a new cluster id. After a forced recovery, `CURSOR_EXPIRED` only if it read lost history |
| An unknown consumer after a restore | It starts from a snapshot or a cursor |
| A missing volume | The pages already agreed: a missing data directory runs empty, and a missing `journal` or `state` volume is refused |
| Write order | Claims are exempt, like renewals (`Call.ordered`) |
| At most once | The promise refers to the limits of retries |
| Short TTLs | guarantees.md names the drift and the primary's lag that replication.md had |
| Managers | An eviction needs them too |
| A full disk | Puts are refused only without two replicas that have space |
| Late expiry | The history checker excuses more than the promise does, because it cannot see the replicas. The simulator's invariant checks the promise |
| Format versions | Only later ones are refused |
| Audit events | A log that nobody reads drops them too, and counts them |
| Request ids | 90 to 100 s, since they expire in intervals of 10 s |
| Stalls | A hold survives 60% of its period less 50 ms |
| The client's version | See [the build's version](build_has_version_that_it_refuses.md) |

No test compares prose, so only the last row has one.
