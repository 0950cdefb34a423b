#!/bin/bash
# Prints the shortest trace for each weakened rule. Exits nonzero if a case gives no counterexample.
cd "$(dirname "$0")" || exit
# shellcheck disable=SC2016 # The inner shell expands the command.
xargs -L 1 -P 4 bash -c 'output=$(./check.sh "$@" exact_rollback=1 table_bits=27); echo "== $*: $output"; [[ $output == FAIL* ]]' bash <<'CASES'
3 3 1 0 no_union=1 acknowledged_only=1 initial_members=2
3 4 1 0 no_epoch_start_condition=1 acknowledged_only=1 initial_members=2
3 3 1 2 ack_ignores_incarnation=1 acknowledged_only=1 initial_members=2
3 3 1 2 promotion_ignores_incarnation=1 acknowledged_only=1
3 3 1 2 one_report=1 acknowledged_only=1
3 1 1 2 learner_gets_committed_only=1 liveness=1
2 4 1 2 commit_older_epochs=1 initial_members=2 max_wipes=0
3 3 1 2 union_by_node_id=1 acknowledged_only=1 initial_members=2
3 3 1 2 replace_pending_proposal=1 acknowledged_only=1 initial_members=2
3 1 1 2 reject_stale_learner=1 liveness=1 initial_members=2
3 2 1 2 accept_stale_proposer=1 liveness=1
3 4 1 2 accept_stale_proposer=1 acknowledged_only=1
3 5 1 0 append_omits_epoch=1 replica_deletion=1 acknowledged_only=1 initial_members=2
3 5 1 0 keep_learner_progress=1 replica_deletion=1 acknowledged_only=1 initial_members=2
3 3 1 0 fence_by_configuration=1
2 5 1 3 accept_stale_promotion=1 initial_members=2 max_wipes=0
3 3 1 1 restart_fence_from_log=1 max_rollbacks=0 max_wipes=0
3 3 1 0 truncate_without_conflict=1 acknowledged_only=1
3 3 1 2 snapshot_discards_tail=1 acknowledged_only=1 initial_members=2 max_rollbacks=0 max_wipes=0
3 3 1 2 lost_only_while_empty=1 acknowledged_only=1 max_rollbacks=0
3 3 1 3 lost_flag_by_node_id=1
3 3 1 2 count_outside_reports=1 acknowledged_only=1 initial_members=2
3 3 1 3 report_survives_restart=1 acknowledged_only=1 initial_members=2 max_wipes=0
3 4 1 2 report_survives_epoch=1 reduction=2
2 4 2 2 report_known_epoch=1 initial_members=2 max_wipes=0
3 3 1 1 rebuild_keeps_incarnation=1 acknowledged_only=1 max_rollbacks=0 max_wipes=0
3 3 1 2 damage_all_members=1 acknowledged_only=1 initial_members=2
3 2 1 2 liveness=2 max_rollbacks=0 max_wipes=0
CASES
