# A forced recovery deleted keys that other replicas had intact

**Found** by a model tester who followed the runbook in a simulated plant.

**Symptom.** Three nodes had each moved their stores aside for one flipped bit, in different partitions. After "Use a damaged copy", `partition recover --all` chose the damaged replica
of each partition and deleted its damaged key, although two copies at the same position had it. The stated cost did not mention that.

**Cause.** Candidates were ranked by position alone, and ties kept the assigned order, which starts with the node that reads and so finds damage. The runbook asked the operator to know the damaged partition, which no log line named.

**Fix.** A listing of candidates makes each node read every row of its replica. An intact candidate ranks before a damaged one at the same position, and the leader refuses a damaged
or not yet checked one while another has all its records. The listing and the cost say when the chosen replica has damaged keys.

Recording the damaged partition in the copy would have covered only the damage that the node happened to find first. [Damage that a call finds](damage_in_different_partitions_stops_all.md) no longer moves any store, so the first trigger is gone too.

**What remains.** If every equally new candidate is damaged, the recovery deletes the chosen one's damaged keys, even if another has them.

**Cost.** The listing reads the affected replicas once. The command waits up to `--timeout` for that, and otherwise asks to be repeated.

**Test.** `DamagedCandidateTest`, with a broken variant.
