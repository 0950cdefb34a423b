# Readers stayed on a deposed primary

**Found by** a model tester of the feed. A primary was cut off together with one secondary, while clients reached every server. Puts moved to the new primary, but a watch, a feed reader and
a leader observer delivered nothing and reported no error for 30 s.

**Cause.** A primary counted as current while any secondary answered, and a secondary while it heard its primary. The pair could neither commit nor learn the new map, and kept sending heartbeats.

**Fix.** A successor is always a member of the in-sync set. So a replica may have missed a promotion if it has suspected a member for twice `failure_timeout` and has no link to the manager leader.
It is then not current, and its readers look elsewhere.

**Rejected.** The same rule without the manager link. One broken link between two secondaries would have removed both from their readers, although both get the map.

**Cost.** While no manager leads and a member is down, the partition's history cannot be read. It commits nothing then either.

**Test.** `StalledPartitionTest.redirectsReadersOfPairThatIsCutOffFromTheOthers`.
