# A lock ends late after a freeze and a failover

[Record ages](record-ages.md) fixed this bug at feature level 3, and its script is deleted. It is the rest of [the late lease](lease_ends_late_although_replica_kept_time.md).

**Cause.** An evicted replica's proof applies only to a lease whose time left was not stated since. Only the old primary's memory has those replies.

**Not attempted.** A log record for each such reply would let the next primary use the proof. It would turn reads of locks into writes, and change the stored format.
