# A stale route gave an unknown outcome

Predicted with [the discard floor](discard-floor.md), and reproduced by a model tester: a put went to an isolated primary that had been deposed over 100 s before, and failed as unknown without an effect.
That script later passed, and the commit that ended it was not identified. In the simulator such a primary refuses the attempt both because it is stalled and because it has suspended itself; the test fails only without both. The bug remained if the node on the old route answered within the 30 s before the write, and then lost it.

**Cause.** A client learned of a new primary only when a call failed, so a route could be of any age. An unanswered attempt on it has an origin in the old primary epoch, which is below the floor once an id of the new epoch is discarded.

**Fix.** If no node has confirmed a client's map for 60 s, its next write waits for a probe that carries the map's version. A node with a newer map sends the changed routes before its reply.
A node that is silent gets no attempt, as with an old clock sample. A route is then at most 60 s old at the first attempt, and 90 s at the last, for which ids are kept. Renewals do not start such a probe.

| Other option, not built | Verdict |
| --- | --- |
| Trust the client's clock that the call is young | A frozen client would apply a write twice. The fix trusts it only to avoid a needless failure |
| Confirm each old route by a read before the write | With thousands of partitions, nearly every write has an old route |
| Keep a poll for the map open | Every client would fetch each change at once |
| A floor and an origin for each primary epoch | It changes the request, the stored state and the rule that prevents a second effect |

**Cost.** Once a minute, the calls on one link of a writing client wait for a round trip. It then fetches the changed routes, also of partitions that it does not use. Other links that get a write during that round trip do the same.

**Limit.** The answer can still be needlessly unknown if the client was frozen with its clock, or the confirming node runs an earlier build or has itself missed the failover.

**Tests.** `StaleRouteTest`, which also has the first trigger. `DiscardFloorTest.acceptsPipelinedWritesOfClientThatMissedAFailoverLongAgo` now freezes its client, so that its writes still take the old route. The broken variant without a fresh clock sample omits this probe too, which would supply one.
