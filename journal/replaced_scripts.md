# Replaced reproduction scripts

Eight scripts that testers had written stopped working after later fixes, or were wrong. A model that wrote none of the product changes reviewed or wrote their replacements.
It ran each on 6fa1a076 (old), which has the first six bugs, and on a3a9b0b6 (new). Each result is one run of the final script on two shared cores. To save CPU time, the new commit's launcher
used only the C1 compiler, except in the runs marked with an asterisk, and in later runs skipped its source hash and trial start.

| Script | Why | What changed | Old | New |
| --- | --- | --- | --- | --- |
| `copy_with_linked_journal_corrupts_original` | After all replicas have stopped, a partition waits for a wiped node until it is declared lost | It runs `node declare-lost` for the wiped node | Fails: the original's journal is damaged | Passes |
| `snapshot_if_expired_repeats_changes` | The reader now gets a `history_gap`, which the script counted as a change | Gaps are counted separately, and a second gap fails | Fails: 90 and 7 repeated changes | Passes\* |
| `repeated_lock_wait_changes_result` | A release without its secret only revokes the lease | It sends the secret if one was issued. It requires `lock_held` and `stale_token`, where it had excluded one wrong result each | Fails both cases | Passes |
| `haproxy_keeps_exited_waiter` | The release secret | It sends the secret if one was issued | Fails: the exited waiter gets the lock and the job | Passes |
| `damage_restart_forgets_moved_manager` | A damaged value now costs one replica, so the node no longer starts empty | It damages journal records and fills their segment, which the node then archives. It also requires the same process and a copy in `damaged/` | Fails: the node waits for the retired manager | Passes |
| `refused_application_cursor_breaks_monitoring` | It scraped `node-0`, but only the earliest registered node measures consumers, and the nodes start together | It scrapes each node once. At least one must measure, and each that does must report the consumer | Fails: `consumer list` and the metrics | Passes\*, with `node-1` measuring |
| `http_wait_replay_gets_other_grant` | The release secret | It sends the secret if one was issued | Not run | Passes |
| `consumer_false_lost_history` | A reserve of 1000 TiB now makes the node leave the in-sync sets | The reserve is 70% of the free space. It also requires that the node has deleted its archive files | Not run | Passes |

The last two show bugs of 0.1.0 that 6fa1a076 no longer has. Their replacements were not run on 0.1.0.

The first adaptation of `repeated_lock_wait_changes_result` passed once without reaching its first case: the repetition got `lease_not_found`, as it does after the waiter has been absent for 3 s at its turn.
The script now warms up the releasing node first, and refuses that result.
