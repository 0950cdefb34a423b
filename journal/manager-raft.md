# Raft for the managers

## Problem

The managers need a Raft library that runs under the simulator, and R17: a member that returns with an old or empty disk must not lose
a committed entry. MicroRaft 0.9 takes its executor, clock, random source, transport and store as interfaces, so it meets the first need.

## R17 as first written was unsafe

The first recipe: the others commit a no-op before a member starts; without a quorum, a majority plus one report their logs and the
newest majority starts. X is the member with the old disk.

| Counterexample | Addition | Test in `StartupRecoveryTest` |
| --- | --- | --- |
| An entry is on A and X. C lags and never restarted. A and X start as the newest two, and X and C elect each other without A | Vote floor: a cold starter votes only for a log as new as the newest report | `refusesToElectARunningManagerBelowTheVoteFloor` |
| Five members. A paused leader holds X's acknowledgement, which X forgot. After the cold start it gets a third and commits an entry that three members lack | Fence term: the reporters first advance to a term above all of theirs | `fencesAPausedLeaderThatHoldsAForgottenAcknowledgement` |
| Five members. A paused candidate holds X's vote, which X forgot. Its delayed request wins a third vote, and X votes again in that term | A vote request echoes the receiver's nonce, which changes when the receiver sees any restart | `refusesAVoteRequestFromBeforeTheRestartOfAnotherVoter` |
| X forgot that it voted for the leader, and after the barrier votes for the loser of that election | The barrier records a vote for its leader | `recordsAVoteForTheLeaderThatCommittedTheBarrier` |

Removing one addition fails its test and no other. The last two tests check the mechanism, not a complete double election. All four
came from reasoning, and 300 random schedules found none of them. The same 300 do catch coarse errors: 40 fail without any start-up
recovery, and 15 with reports from only a majority. A later model check found three more faults: see [old manager disks](manager-old-disks.md).

A rollback is detected when a follower rejects an index that it acknowledged to the same leader. It then takes a new id, which needs no
leadership transfer. A rollback that no leader can detect keeps its id, and the four rules cover it.

## What MicroRaft needed

| Behavior | Response |
| --- | --- |
| With 4 or 6 voters it commits on half. Two of four need not intersect three of the next five, and every rejoin in a group of five passes through four | Acknowledgements are limited to the index that a majority holds |
| Its quorum check counts learners and accepts that half: a leader that could not commit never stepped down | Our own check |
| It ignores the term of a refused pre-vote | A member without a leader adopts the terms in its peers' reports |
| A candidate counts its own vote after its own removal | A leader transfers leadership instead of removing itself |
| It flushes an installed snapshot before it truncates a conflicting log | The store drops the conflicting log with the snapshot |
| It logs a state machine's exception and continues | A latch rethrows it on the event loop |
| Heartbeat settings are whole seconds, and election jitter is fixed | Its clock runs 20 times faster, and we supply the jitter |

`RaftReplica` uses MicroRaft's `impl` package for this, so an upgrade needs a review of that class.

## Slow disks and stalls

The store syncs on the event loop. A worker would need acknowledgements and heartbeats to be reordered around each sync. The guess that
election backoff alone would cover slow disks was wrong: with syncs of 100 to 1,000 ms a group had no leader for 30 s, because each
leader was silent during its sync. Now the leader timeout grows to four times the slowest recent local sync, and the leader's sync
overlaps the followers'. Adapting to every stall was rejected, because one pause would slow the next failover. Stalls are omitted from the
clock instead: 50 pauses of all managers for 3 s cause no election. A sync over 400 ms on the leader alone still causes one.

## Random schedules

`RaftFaultSimulationTest` runs 60 fault steps under load on 3 or 5 managers. Two of the first 6,000 seeds failed, both on liveness:

- Seed 3430: two voters stayed below their vote floor while a learner waited. The inferred cause is that the learner held the newest log,
  an uncommitted entry, and cannot be elected. Learners now receive only committed entries.
- Seed 4300: the leader removed a member that a snapshot had already repaired, and the next disk fault hit the remaining two. The
  rollback mark is now cleared.

After both changes, seeds 0 to 19,999 passed.

## Known limit

A cold start can still wait forever, by reasoning: a batch limit separates an uncommitted entry from a learner's promotion, the learner
stores only the first, and the leader then loses it.
