# Review of the checks of two sites

A model that had written none of this code reviewed each exemption, and tried to remove it.

| Exemption | Verdict |
| --- | --- |
| S2 was not checked for an append below an index that the standby had installed | Removed. It had skipped 252 appends in 40 seeds, and they all satisfy S2 |
| A forced recovery of any partition excused S2 and S3 in all | Now only in that partition |
| Six invariants did not run within a site | They run, with the three limits below |
| `LeasesExpireOnTime`, `DeadlinesFollowAges` | Still off: a seal or a link delays an expiry by a time that they do not model. The workloads check early expiry |
| `DeposedPrimariesCannotRead`, `RestartsKeepCommittedRecords` | Still off. A site that was replaced by force does read, and the durability check covers a promotion's records |
| Faults pause during an attachment, a disk's replacement and a forced recovery | Kept. They hide no violation, but limit coverage: no seed has a bad disk beside another fault at a pair |
| The old site's faults pause while it is off or frozen | Needed, or the injector would restart it and make `confirm-stopped` false |
| After failed syncs, the harness accepted the exit of one node of a shared process | Too weak: a second node could have kept running. Each must now exit |

| Limit of the invariants within a site | Reason |
| --- | --- |
| Durability counts only records after the site's last snapshot | A standby's primary installs one alone, and reports nothing until its secondaries have it. My first two versions counted its history and the snapshot's own position |
| It starts anew when a standby has lost every in-sync disk | That standby copies again |
| A standby may give a new epoch to a primary that has ended | `SiteRules` keeps the member, so it is the same as a crash just afterwards (seeds 21600058 and 21600062) |

The stricter checks found no bug in the product.

A second model checked the three limits against `SiteRules` and S1, and found each justified. None applies to a single site. With a standby's primary changed to commit without its secondaries,
`SiteCommitsAreDurable` failed on 4 of 4 seeds from 21900000 on, in one of them at the first record after a snapshot.

## History checks at a replaced site

The first campaign with these checks, on fb489efd from seed 24000000, failed `HistoryIsKept` or `HistoryFloorIsJustified` on 15 seeds up to 24000653. The checks were wrong, and the product is unchanged.
Both looked records up in the pair's committed log, which omits what a site that was replaced by force has committed after its recovery point.

| Seeds | Report | Cause |
| --- | --- | --- |
| 24000221, 24000237 | The floor passes a change that a member keeps | In the first, that member had deferred its trim up to index 107. Record 106 was older than `retention`, but lost, so the check found no age and ignored the trim mark |
| 24000103, 24000115 | A snapshot deletes the records from index 159, or 27 | The recovery points were 158 and 16. The node had saved those records as lost (S10), but the check asked whether it had saved the new site's first record |
| 24000011, 24000143 | The same, also after my first correction | The range had no change, as when it is only a seal, and S10 saves only changes |

Each site's monitor now keeps the records that the site has committed. A trim mark is judged by the true age of that record. A snapshot may drop a range only if the pair's log has no record in it, and the node has saved its first change, if any.
A single site has no such records, so its checks are unchanged. All 15 seeds pass, and `SitePairRunTest` runs two of them. Three defects, each put into the product for one run, still fail:

| Defect | Seed | Check |
| --- | --- | --- |
| A failback saves no lost record | 24000115 | `HistoryIsKept` |
| A failback keeps no earlier history | 24000115 | `HistoryIsKept` |
| The floor ignores the longest log | 24000221 | `HistoryFloorIsJustified` |

One limit remains: a replaced site's floor is checked against the changes in the pair's log, and not against those of its lost tail.

## Three commits of the client

| Commit | Verdict |
| --- | --- |
| 6ab5ac53 | Right. `SUBSCRIBED` clears a partition's mark, so a stream that serves is never left. A forwarded stream whose declined partitions have all moved is closed after 2 s, which costs one reconnection |
| 4b55f831 | Right. It locks a member and then its group, as `extendDeadline` already did, and the group calls no member under its own monitor |
| 6a972d59 | Right. The users are a set, and the call respects the gateway's backoff |
