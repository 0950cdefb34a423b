# Puts spent a node's whole reserve

Found by a model tester of the storage engine. Two of four nodes had smaller disks. Their partitions with two other replicas kept taking puts until both had 0 bytes. The partitions on both then committed nothing: deletes failed and locks expired.

**Cause.** A put is admitted if two replicas have space, and the third stored it whatever its disk had left.

**Fix.** A follower reports in its pong when half of its reserve is spent. A primary that has space, and another in-sync member with space, evicts it. As a learner it ignores appends from the first put on (`ReserveGuard`), unless the partition
needs it. It resumes from a snapshot, since the missed records may be far larger than the state, and abandons one that reaches the reserve.

| Option | Verdict |
| --- | --- |
| Refuse puts while any replica is that low | One disk that another program fills would stop all of its partitions |
| The follower stops while still in sync | Delays commits until its eviction, and two at once block the partition |
| Evict and suspend only | Tried. Deletes and renewals worked, but one node stayed full: it was suspended everywhere, so no deletion reached it |

So a suspended replica on a nearly full disk also asks to be discarded, through the path of a damaged one, whose guards keep data that the partition needs. The requests are spread over 30 s and end once there is space.

**Cost.** Those partitions have two copies, and are degraded, from half the reserve on instead of from 0 bytes. A node that is too small for its replicas copies them repeatedly until it is enlarged or drained.

**Limit.** A disk that another program fills to 0 bytes still makes its node wait for space.

**Test.** `DiskReserveTest`.
