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

## Three commits of the client

| Commit | Verdict |
| --- | --- |
| 6ab5ac53 | Right. `SUBSCRIBED` clears a partition's mark, so a stream that serves is never left. A forwarded stream whose declined partitions have all moved is closed after 2 s, which costs one reconnection |
| 4b55f831 | Right. It locks a member and then its group, as `extendDeadline` already did, and the group calls no member under its own monitor |
| 6a972d59 | Right. The users are a set, and the call respects the gateway's backoff |
