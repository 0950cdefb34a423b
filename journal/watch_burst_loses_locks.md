# Inbound bulk data cost a client its locks

Found by a model tester who followed up user-style reports. Over a link of 4 Mbit/s, a burst of 12 MB on a watch made a Java client lose all 8 locks.

**Cause.** A stalled renewal moves to a second connection once 64 KiB have arrived ahead of it. Only responses were counted, not a watch's pushes. A renewal that still waited for its channel's handshake was skipped too.

**Fix.** Every frame from a node counts, from the moment that the renewal is given to its link. [Incomplete frames count too](scan_on_slow_link_loses_locks.md).
Moving every stalled renewal would be simpler, but then all holders would open a second connection to a primary that has just failed, or to their gateway.

**Cost.** None without such traffic.

**Test.** `BulkDataTest`.
