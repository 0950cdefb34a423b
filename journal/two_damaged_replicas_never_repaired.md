# Two damaged secondaries were never repaired

**Found by** a model tester of the storage engine. One scrub found damage in two replicas of a partition. Neither was ever evicted, and status said `healthy` and "safe to restart".

**Cause.** The primary proposed to keep only undamaged secondaries. With none, the proposal fell below two members and was dropped. Nodes reported damage only for their primaries.

**Fix.** A damaged secondary's log is sound, so one stays while the other is rebuilt, and is then rebuilt itself. Nodes report every damaged replica. A replica that a scrub has outvoted is never chosen
to stay or to join, because it would answer wrongly without an error.

**The same review found unsafe deletions.** A restarted node's damaged replica could be deleted while its earlier incarnation was still in sync, and a restart of all replicas would then have counted the empty log as intact.
A former primary also deleted its damaged replica by itself, without knowing whether the others ran. Now only the primary orders a deletion, under one rule (`Membership.canDiscard`): no incarnation of the node is listed, the primary
needs none of its history, two members run and the primary is not damaged. The last two do not apply to an outvoted replica. A damaged replica that must be kept joins a blocked partition as it is.

**Cost.** A damaged replica is rebuilt later while its partition lacks a member.

**Test.** `DamagedReplicasTest`.
