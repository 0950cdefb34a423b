#!/bin/bash
# Prints the shortest trace for each weakened clause of R7, R19 and R17. Exits nonzero if a case gives no counterexample.
# A line that starts with # describes the next case.
cd "$(dirname "$0")" || exit
exit_status=0
while read -r line; do
  if [[ $line == '#'* ]]; then echo "$line"; continue; fi
  read -ra arguments <<<"$line"
  output=$(./check.sh "${arguments[@]}" table_bits=26 threads=1)
  echo "== $line: $output"
  [[ $output == FAIL* ]] || exit_status=1
done <<'CASES'
# Release 0.1.0: two old disks outvote an intact copy.
disks 3 3 1 2 two_reports=1 no_counter=1 no_jump=1 keep_intact_disk=1 max_wipes=0 only=2
# Release 0.1.0: a restarted sole survivor is never promoted. B never returns.
disks 3 1 1 2 initial_members=2 two_reports=1 liveness=1 only=9
# First R19: a machine that never returns is never "known to be lost". B never returns.
disks 3 1 1 2 initial_members=2 two_reports=2 liveness=1 only=9
# First R19: two recent copies outvote an intact member that the manager did not wait for.
disks 3 3 1 2 two_reports=2 strict=1 timeouts=0 max_wipes=0 only=2
# R7 needs one intact report.
disks 2 3 1 2 initial_members=2 no_intact_report=1 keep_intact_disk=1 max_copies=1 only=2
# R7 needs the report of a member that is not intact: the judgement can be wrong after another disk registered.
disks 2 3 1 3 initial_members=2 lost_member_cannot_report=1 strict=1 timeouts=0 max_clones=1 max_wipes=0 only=2
# The counter must rise while the node is idle.
disks 2 3 1 2 initial_members=2 counter_ignores_time=1 keep_intact_disk=1 max_copies=1 max_heartbeats=1 max_wipes=0 only=2
# The counter needs the incarnation: a second rollback, to the history that the first one abandoned, passes without it.
disks 2 3 1 2 initial_members=2 counter_without_incarnation=1 max_copies=2 max_heartbeats=2 max_wipes=0 only=7
# The counter must be in the journal. Here the journal loses its tail and the counter's file does not.
disks 2 3 1 2 initial_members=2 counter_in_separate_file=1 keep_intact_disk=1 max_copies=1 max_heartbeats=1 max_wipes=0 only=2
# The counter must not rise before the judgement.
disks 2 3 1 2 initial_members=2 counter_not_frozen=1 keep_intact_disk=1 max_copies=1 max_heartbeats=1 max_wipes=0 only=2
# The managers must keep the highest counter, not the last one to arrive.
disks 2 3 1 2 initial_members=2 store_latest_counter=1 keep_intact_disk=1 max_copies=1 max_heartbeats=2 max_wipes=0 only=2
# The counter must be in the Raft log, not in the leader's memory.
disks 2 3 1 2 initial_members=2 counter_in_leader_memory=1 keep_intact_disk=1 max_copies=1 max_heartbeats=1 max_wipes=0 only=2
# A later registration that passes must not clear the judgement.
disks 2 3 1 2 initial_members=2 judgement_replaced=1 keep_intact_disk=1 max_copies=1 max_heartbeats=1 max_wipes=0 only=2
# A counter that is reported before its sync makes an intact disk look old. B never returns.
disks 3 1 1 2 initial_members=2 report_unsynced_counter=1 max_copies=1 max_heartbeats=1 liveness=1 only=9
# So does a crash during start-up, if registration raises the stored counter. B never returns.
disks 3 1 1 2 initial_members=2 registration_raises_counter=1 max_copies=1 liveness=1 only=9
# So does a report or acknowledgement before the new incarnation is synced. B never returns.
disks 3 2 0 2 initial_members=2 incarnation_written_late=1 max_copies=1 max_heartbeats=1 max_wipes=0 liveness=1 only=9
# First R19: tokens jump only for a sole survivor.
disks 2 3 3 2 initial_members=2 jump_for_sole_survivor=1 max_wipes=0 reduction=2 only=4
# The manager must choose the base index: a jump from the promoted log repeats after a second rollback.
disks 2 3 3 2 initial_members=2 jump_from_own_log=1 max_copies=1 max_wipes=0 reduction=2 only=4
# The base index must bind later primaries too.
disks 2 5 2 1 initial_members=2 jump_in_one_epoch=1 max_copies=1 max_wipes=0 only=4
# An old copy can hold an uncommitted grant at the index of a lost one, so a grant below the base index is not announced.
disks 2 4 3 2 initial_members=2 announce_old_grants=1 max_copies=1 max_wipes=0 reduction=2 only=4
# First R19: "cursors within its log stay valid". A cursor after w1 resumes after s2, which has the same index.
disks 2 4 3 2 initial_members=2 cursor_without_epoch=1 max_copies=1 max_wipes=0 reduction=2 only=5
# First R19: a secondary does not know that its last record was committed, so R5's alarm stays silent.
disks 2 3 1 2 initial_members=2 alarm_needs_known_commit=1 max_copies=1 max_wipes=0 only=6
# Rejected option: a clean-shutdown marker on the disk proves nothing.
disks 2 3 1 2 initial_members=2 shutdown_proof=1 strict=1 timeouts=0 max_copies=1 max_heartbeats=1 max_wipes=0 only=2
# Limit of the corrected rules: the remaining assumption. B is unreachable until recovery_timeout expires.
disks 2 3 1 2 initial_members=2 strict=1 max_copies=1 max_wipes=0 only=2
# Limit: a clone's report stands in for its intact original, so the manager does not wait for the original.
disks 2 3 1 2 initial_members=2 strict=2 timeouts=0 max_copies=2 max_clones=1 max_wipes=0 only=2
# Limit: a disk is not intact once another disk has registered in its place. B never returns, so an operator is needed.
disks 3 1 1 2 initial_members=2 max_copies=1 max_heartbeats=1 max_clones=1 liveness=2 only=9
# R17 in 0.1.0, one old disk: the replaced manager C deletes its store and counts as a report.
managers 4 3 0 1 spare_addresses=1 max_changes=3 max_elections=1 max_wipes=0 replaced_manager_reports=1 atomic_rounds=1
# R17 in 0.1.0, two old disks of five: four reports miss the intact holder. This remains after recovery_timeout.
managers 5 3 1 2 max_elections=1 max_faulty=2 max_wipes=0 atomic_rounds=1
# R17 in 0.1.0: the managers' new history reaches a node's map version, so the comparison of versions passes.
managers 3 3 1 2 max_faulty=2 max_elections=1 map_check=1 max_wipes=0 atomic_rounds=1
# What lost manager entries do to a partition: an evicted replica is promoted.
disks 3 4 1 0 manager_rollback=1 only=2
# R17 needs the vote floor.
managers 3 3 1 2 no_vote_floor=1 max_wipes=0 atomic_rounds=1
# R17 needs a majority plus one.
managers 5 3 1 2 majority_reports=1 max_elections=1 max_wipes=0 atomic_rounds=1
# R17 needs the fence term.
managers 5 3 1 2 no_fence_term=1 max_elections=1 max_wipes=0 atomic_rounds=1
# R17 must drop vote requests from before a restart.
managers 5 3 1 2 no_nonce=1 max_wipes=0 atomic_rounds=1
# R17 needs the learner's report when there are two voters.
managers 3 3 0 2 ignore_learner=1 max_changes=3 max_elections=1 atomic_rounds=1
# R17 needs the previous membership, because the last one may be uncommitted.
managers 3 4 1 2 only_last_membership=1 max_changes=1 max_wipes=0 atomic_rounds=1
CASES
exit $exit_status
