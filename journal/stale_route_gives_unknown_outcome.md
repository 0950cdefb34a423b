# A stale route gives an unknown outcome

Predicted with [the discard floor](discard-floor.md), and reproduced by a model tester: a put went to an isolated primary that had been deposed over 100 s before, and failed as unknown without an effect.

**State.** That script passed in a later CI run and in one more run. By reading, the reason is that a primary without its manager and a secondary now suspends itself and refuses the attempt. A dead node gets no attempt, because it answers no probe.

The bug remains if the node on the old route answers within the 30 s before the write, and then loses it. The script now does that, and showed it in its one run. The answer is safe, but needlessly unknown.

| Option | Verdict |
| --- | --- |
| Trust the client's clock that the call is young | A frozen client would apply a write twice |
| Confirm an old route by a read before the write | With thousands of partitions, nearly every write has an old route |
| Keep a poll for the map open | Every client would fetch each change at once |
| A floor and an origin for each primary epoch | Correct, but it changes the request and the stored state. Not attempted |
