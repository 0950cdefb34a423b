# Old manager disks

## Problem

Release 0.1.0 followed R17 as [first corrected](manager-raft.md), and passed 20,000 random schedules. An explicit-state model of Raft with
learners, membership changes and the start-up recovery then found three faults, and each was reproduced on real processes. In both
reproductions the managers promoted an evicted replica, a get returned the value from before an acknowledged put, and nothing was logged.

| Counterexample | Steps in the model | Correction |
| --- | --- | --- |
| Managers A, B, C. B is down while D replaces C. C deletes its store and keeps running. D pauses, and A restarts from an old copy. A, B and the empty C are three reports of the old membership, so A and B start an old history. That is one bad disk | 20 | C marks its store and never reports again |
| Five managers. An entry is on three; two of them are rolled back and the third is paused. The other four report, and none has the entry | 12 | Wait for every voter. A majority plus one suffice only after `recovery_timeout` |
| After any such loss, the new history reaches the map version that a node has seen, so comparing versions finds nothing | 12 | Compare the version together with the id of the leader that wrote it |

The model also shows that each older clause is needed. Without the vote floor an entry is lost in 9 steps, with reports from only a majority
or without the fence term in 11, and without the previous membership or the learner of two voters in 18. Without dropping earlier vote
requests, one term gets two leaders in 11.

## Why the checks missed them

`RaftFaultSimulationTest` injected one disk fault at a time, and counted a replacement as that fault until every manager had caught up.
So no manager ever lagged across a replacement and a rollback. The test encoded the design's own assumption. It now makes up to four
replacements independently of disk faults, gives five managers two bad disks, and has an outage fault: commit on a bare majority, roll
part of it back, and restart everyone in random order.

| Code | Seeds | Lost entries | No leader |
| --- | --- | --- | --- |
| 0.1.0 | 0 to 199 | 9: four with three managers, five with two bad disks | 4 |
| Now | 0 to 1,999 | 0 | 0 |

## Decisions

**When the timeout starts.** Counting from a manager's own start is wrong: three of five may have waited an hour when the fourth comes up,
one second before the fifth. It counts from when a majority plus one report. Each manager that reports for the first time restarts it, so
that a late one takes part in both rounds. Restarting it at every change of the reporting set was rejected by reasoning: a manager in a
crash loop, as with a full disk, would block the start forever. Waiting without a timeout was rejected because five managers would then
need an operator after a power loss with one machine gone.

**The previous membership.** Reports must cover the last two memberships, because the last may be uncommitted. After a replacement those
are ABD and ABCD, and a majority plus one of four is four. So with C silent, no cold start could succeed until a snapshot covered the
change; in 0.1.0 the same held once C was stopped. The store now records a committed position, and a membership that any reporter knows
to be committed needs no predecessor. With that change the model had no violation in 2.0 million states with a replacement, 9.0 million with
membership changes and two disk faults, and 400,000 random walks on five addresses.

**A replaced voter stays until its successor votes.** The extended schedules found that the leader removed a healthy voter as soon as its
address was replaced, if the successor had not reported yet. With two voters left, one dead or wiped manager stopped the group for good.

**The halt is a log entry.** 0.1.0 ended only the leader's process. Another manager then led, and served the nodes that had not seen the lost
entries; a supervisor would restart the first. Now the leader writes the evidence, and every manager that applies it exits, also after a
restart. The entry needs no separate confirmation of leadership, because a deposed leader's entry cannot commit.

**Every command carries the leader id,** not only a leader's first entry. That needs no change to Raft's entries, and the state keeps one
record for each leader that changed the map. A term cannot serve as the id, because a rolled-back group can reuse it.

**An intact manager does not follow a forked leader.** It used to overwrite its committed entries, which may be their last copy. It now
compares the leader's entries with its committed position, and exits. A snapshot from such a leader cannot be compared.

**The way out** is `tenure manager recover`, which makes one store the group's only voter. The nodes check the operator's choice with the
same pairs. Accepting an old history was rejected: its in-sync sets, epochs and incarnations are all stale, so it would promote and delete
the wrong replicas. Without a complete store the cluster is restored from a backup.

**A recovered store cannot start alone.** At first its membership had one member, so it needed no report. A later rollback of that one disk to
its state just after the command started a second history at once, and the intact managers, which it did not know, deleted their stores at its
barrier. The membership now has placeholder learners at two other addresses, so the cold start's rule for learners makes it hear from them. That was not enough: a sole voter
elects itself without a vote request, so it also discards its store if that is behind. A timeout was rejected,
because the others may be down for longer. The price is that those addresses must be usable again. A manager now also compares a barrier with its
committed position before it deletes its store; that cannot expose a forked leader whose log has already grown longer.

## What remains

- Two bad disks of five lose entries if the intact holder stays away for `recovery_timeout`. The loss is detected only when a node that saw
  those entries connects, and a node stores its pair up to 100 ms after it got the map.
- A wiped manager at a replaced address cannot know that it was replaced.
- A virtual machine that is reverted together with its memory never restarts, so no rule applies to it.
