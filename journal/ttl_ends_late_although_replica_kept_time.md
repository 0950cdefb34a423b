# A TTL ended late although one replica kept the time

**Found** by a model tester, as the rest of [the same bug for leases](lease_ends_late_although_replica_kept_time.md). One replica was evicted, and the other two were frozen for 20 s. A key with a TTL of 15 s lasted 35 s.

**Cause.** Only leases used the time that the evicted replica proved. A row does not say when its TTL was set.

**Fix.** Its version does. A proof now names the last record that existed at its sample, and a key up to that version is judged by the proven time in gets, scans, conditions and claims.
A further `KeySweeper` per proof runs ahead through the deadline index, and skips the younger keys. Every expiry is still a record, so no key can reappear.

**A first attempt** used only the primary's samples. It passed in the simulator and failed on real processes, where the managers promoted the other member after the freeze in 3 of 4 runs.
So a follower also keeps the last append before the primaries' time fell behind its own clock, and adds that proof to its acknowledgements. A new primary applies it to the records that it inherited from that epoch.
It applies it to no lease, because the old primary may have told a holder the time left since.

While searching for a failure of that attempt I found that a delayed acknowledgement displaced the primary's sample without proving anything. Only a prompt one does now, which also helps leases.

**Model.** An explicit-state model had one key, two writes or increments, five ticks, any freezes of either machine, and delayed or lost appends and answers. It has no drift and no failover. No key ended early in its 3.5 million states.
A key did if the proof covered every key, the records at the answer's arrival, or those of the later answer.

**Cost.** No stored format changes. An acknowledgement has up to 20 more bytes while its sender has a proof, which an earlier version ignores. A key that was written since the sample is loaded once more per proof.

**What remains.**

| Case | Effect |
| --- | --- |
| A read between the freeze and the proof | It shows a time left that is too long by the freeze. The key still lasts for its whole TTL |
| An increment after the sample | The key keeps its deadline in partition time, and so ends late |
| The replica with the proof restarts, or two primaries have written since its sample | A later primary ends the key late |

**Tests.** `MissedTimeTest`, with two broken variants for keys.
