# The packages of replication

`core.replication` held the commit protocol, peer connections, rebuilds, health and admission. Most of its classes formed one cycle around a mutable context object, and the conditions for a safe join were
mixed into the health policy. The protocol could be tested only in a simulated cluster.

It now keeps only the protocol, and owns the interfaces that it calls. `Membership` refuses a proposal that breaks R1, R3, R4, R6 or R11, so a new health policy can cost only availability. `PrimaryTest` and `SecondaryTest` drive one replica and compare the calls that it makes.

| Choice | Reason |
| --- | --- |
| Method calls, not action objects | A put must not allocate for the structure's sake |
| The advisor is called at the end of the primary's own step, not in a later task | A learner of a busy partition is at the commit index only for an instant |
| Silence and the adaptive timeouts are in `peer`; grace and backoff are in `health` | A link needs the first to reconnect, and `health` is above it |
| Rounds are counted per primary, not per node | A follower compares them only within one primary epoch |

The health heuristics were moved, with one correction. `LagTimer` followed a single record, and started again from zero when that was acknowledged. A secondary that stayed 500 ms behind was
therefore overdue for only about 40% of the time, and used up its 1.25 s of grace after 5.1 s. `EvictionTest` allows 5 s, and had passed by the phase of its ticks. The timer now gives the age of the oldest unacknowledged record.
Its effect on evictions under a real peak load was not measured.
