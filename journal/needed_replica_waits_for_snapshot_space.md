# A needed replica waits for space for its snapshot

This bug is open, and `verification/known-issues/sectors/needed_replica_waits_for_snapshot_space.py` shows it. It is the cost of [the fix for a full disk](needed_replica_replays_history_until_disk_is_full.md).

**Cause.** A blocked partition orders a snapshot, and replays the missed log only after the snapshot has found no room for 10 s. We found no small fix that cannot lose history, and attempted none.
