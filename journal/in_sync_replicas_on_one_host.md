# Writes were acknowledged with every in-sync copy on one host

**Found** by a model tester of replication.

**Symptom.** Host b was down, and a replica was moving between two nodes of host a. Then host c failed. The two nodes of host a formed the in-sync set and acknowledged puts, which that one host's disks then lost.

**Cause.** Placement keeps the three targets on distinct hosts, but not the surplus replica of a move. The floor of two (R3) counted members.

**Fix.** The floor counts hosts wherever it applies:
- The managers evict a failed member only if reachable members remain on two hosts. `Command.floor_counts_hosts` enables that, so stored entries replay unchanged.
- A primary proposes no set on one host, keeps its last secondary on another host even if that is slow, and treats a learner there as urgent.
- The planner replaces a replica without delay when the running ones are on one host, and a node keeps its damaged copies then.

Forbidding two assigned nodes on one host would have been simpler, but in a cluster of three hosts every move is within a host.

**Cost.** In that state the partition now waits for a second host, as it does without the move. Managers of the previous commit ignore the new field and would compute another map, so all managers must be upgraded together.

**Tests.** `HostFloorTest`, whose three cases each fail a broken variant.
