# Design journal

Each note records its time, and may describe code that has since changed. [The manual](../README.md#documentation) describes the present.
Name a design note `with-hyphens.md` and a note on a bug `with_underscores.md`. `journal/update-index` writes this page.

## Design notes

165 notes. Each has a problem, the options with their numbers, and the decision.

- [What each overload mechanism is worth](ablation.md)
- [Waiters that are no longer there](absent-waiters.md)
- [Access files](access-files.md)
- [Admin commands gave up after 2 s](admin-timeout.md)
- [Admission by time](admission-by-time.md)
- [Admission](admission.md)
- [Application cursors and consumers over HTTP](application-cursors.md)
- [The audit of 0.3.0](audit-of-0.3.0.md)
- [The audit of read locks, batches and the reworked data path](audit-of-read-locks-and-batches.md)
- [The audit of transactions across partitions and lock groups](audit-of-transactions-and-lock-groups.md)
- [The independent audit](audit.md)
- [Backup through the feed, and tokens after a restore](backup.md)
- [The base index and lost records](base-index.md)
- [Baseline](baseline.md)
- [Scenarios and broken variants](broken-variants.md)
- [Admission to the row cache](cache-admission.md)
- [Calls without a session](calls-without-sessions.md)
- [Freezes that the campaign left out](campaign-freezes.md)
- [Why 100,000 seeds missed the faults of 0.1.0](campaign-gaps.md)
- [The campaign of 0.3.0](campaign-of-0.3.0.md)
- [The campaign that made record ages the default](campaign-with-record-ages.md)
- [The time and principal of a change](change-times.md)
- [The client's view of a node's clock (R21)](client-clock.md)
- [Inline callbacks](client-latency.md)
- [Budgets for a client's recovery traffic](client-recovery.md)
- [Client retries, failover and callbacks](client-retries.md)
- [A disturbance that outlives its cause](collapse.md)
- [Latency of the command line](command-latency.md)
- [A named consumer's steps, batches and lost definitions](consumer-steps.md)
- [An image and a Helm chart without a container engine](containers.md)
- [Transactions across partitions](cross-partition-transactions.md)
- [Containing damage](damage-containment.md)
- [Design review](design-review.md)
- [Finding the cause of a slow call](diagnosis.md)
- [The discard floor (R10)](discard-floor.md)
- [Earlier figures](earlier-figures.md)
- [The Java client inside other applications](embedded-client.md)
- [Ending a hold](ending-holds.md)
- [Hosts, names and certificates that differ](environments.md)
- [The event loop: profile, tail and limit](event-loop.md)
- [Fixed or adaptive eviction](eviction.md)
- [Failover stalls](failover-stalls.md)
- [Failure detection and the manager link](failure-detection.md)
- [Faults on real processes](fault-harness.md)
- [A feed that keeps up](feed-catch-up.md)
- [Feed starts, cursors and snapshots](feed-cursors.md)
- [Feed fan-out](feed-fan-out.md)
- [Feed readers behind a gateway](feed-relay.md)
- [Readers that subscribe again](feed-resubscription.md)
- [Checking a remote fence in one round trip](fence-check-in-one-round-trip.md)
- [Fenced writes outside the lock's partition](fenced-writes.md)
- [The fleet after the changes to health, peers and placement](fleet-after-batching.md)
- [The fleet after the fixes for its four misses](fleet-after-its-findings.md)
- [The campaign on 24 and 150 nodes](fleet-campaign.md)
- [A gateway in a mass failover](gateway-mass-failover.md)
- [A gateway on several cores](gateway-threads.md)
- [Gateways](gateway.md)
- [TLS handshakes that queue](handshakes.md)
- [One health model](health-model.md)
- [Silence, slowness and penalty](health.md)
- [Telling a busy node from a dead one](heartbeats.md)
- [Checking recorded histories](history-checking.md)
- [The history floor](history-floor.md)
- [One key that every client reads](hot-keys.md)
- [Stopping behind a load balancer](http-drain.md)
- [The HTTP gateway](http-gateway.md)
- [Attempts, delays and dead letters](job-attempts.md)
- [Claiming the next job](job-claims.md)
- [The journal's syncs, and what shares their disk and loop](journal-latency.md)
- [The Kafka Connect source](kafka-connector.md)
- [Key-value separation](key-value-separation.md)
- [Recovery that sustains its own cause](large-clusters.md)
- [Large machines](large-machines.md)
- [A client that starts during an outage, and its metrics](lazy-client.md)
- [One lease table with an undo log](lease-table.md)
- [Assumptions about libraries and the file system](library-assumptions.md)
- [The load generator](load-generator.md)
- [Lock cycles](lock-cycles.md)
- [Lock groups](lock-groups.md)
- [Ending the descendants of `lock run`](lock-run.md)
- [Lock sets](lock-sets.md)
- [Learners that were rotated and never joined](long-copies.md)
- [The loop's allocations and cache misses](loop-memory.md)
- [Loop pacing and the event loop's costs](loop-pacing.md)
- [The tail of the production shape](loop-tail.md)
- [History of a log that is behind its state](lost-last-batch.md)
- [A test of malformed input](malformed-input.md)
- [The manager leader's failover with 150 nodes](manager-failover-at-scale.md)
- [Old manager disks](manager-old-disks.md)
- [Raft for the managers](manager-raft.md)
- [The cost of many partitions on one node](many-partitions.md)
- [Expiring many leases or keys at once](mass-expiry.md)
- [The measurements of 0.3.0](measurements-of-0.3.0.md)
- [The fixed memory bugs at ten times their size](memory-bugs-at-ten-times.md)
- [Memory and disk growth](memory-growth.md)
- [A million leases](million-leases.md)
- [Named consumers](named-consumers.md)
- [One health decision, with a budget](node-classifier.md)
- [Reusing node ids](node-id-reuse.md)
- [Old disks (R7, R19)](old-disks.md)
- [Options that a chain discarded](option-chains.md)
- [Overload](overload.md)
- [The partition clock and the servers' clock](partition-clock.md)
- [Comparing with other stores](peer-comparison.md)
- [What two nodes send each other](peer-traffic.md)
- [Placing and moving replicas by bytes](placement-by-bytes.md)
- [Placement](placement.md)
- [Plain use of the standby, shared processes, `dev --listen` and the Kafka connector](plain-use-of-standby-hosts-and-kafka.md)
- [Processes and the launcher](processes.md)
- [Measuring in the production shape](production-shape.md)
- [The remaining calls of Java in Python and Go](python-and-go-parity.md)
- [Read-lease length](read-lease-length.md)
- [Read leases belong to a connection](read-leases.md)
- [Atomic reads of keys with a lease](read-locks.md)
- [Rebuilding a busy partition](rebuild.md)
- [Expiry by record ages](record-ages.md)
- [The regression scripts on 0.3.0](regression-scripts-of-0.3.0.md)
- [Renewal timing](renewal-timing.md)
- [The packages of replication](replication-packages.md)
- [Replication streams and catch-up](replication-streams.md)
- [Request deduplication](request-deduplication.md)
- [Retention by each record's time](retention-by-record-time.md)
- [A review of the speed changes since 974cac74](review-of-speed-changes.md)
- [Review of the checks of two sites](review-of-two-site-checks.md)
- [RocksDB as the state store](rocksdb-state-store.md)
- [Roofline](roofline.md)
- [Cached rows in segments](row-segments.md)
- [Running on many machines](scale.md)
- [Scatter width](scatter-width.md)
- [A second poll, for peers only](second-poll.md)
- [Applying records, and the row cache](secondary-apply.md)
- [Security](security.md)
- [One journal for all partitions](shared-journal.md)
- [Shared locks and permits](shared-locks.md)
- [ShedLock under stalls and interrupts](shedlock.md)
- [The simulated runtime](simulated-runtime.md)
- [The cluster simulator](simulation.md)
- [The speed of Python, Go and the command line](speed-of-other-interfaces.md)
- [Write-back spread over the checkpoint](spread-write-back.md)
- [Calls that waited through an outage](stale-calls.md)
- [Copying, sealing and promoting partitions](standby-copy.md)
- [The managers and clients of a standby](standby-managers-and-clients.md)
- [State cache](state-cache.md)
- [Cheaper reads and less compaction in RocksDB](state-reads.md)
- [Engines for the state store](state-store-engines.md)
- [What storage costs a node, and whether to write values fewer times](storage-costs.md)
- [The submission queue](submission-queue.md)
- [One pool for all tests](test-pool.md)
- [Testing HTTP batches, the created Java client, and leases in Python and Go](testing-batches-and-client-leases.md)
- [Testing shared locks, lock sets, transactions and jobs](testing-locks-and-jobs.md)
- [Testing transactions across partitions, lock groups and calls without a session](testing-transactions-groups-and-gateways.md)
- [Thread scheduling](thread-scheduling.md)
- [Throughput and tail latency on one machine](throughput.md)
- [Finding the busiest keys and callers](traffic-sampling.md)
- [Backups without partial transactions](transaction-backups.md)
- [Gets, value conditions and bounds in a transaction](transaction-reads.md)
- [Transport](transport.md)
- [Grants that their caller never receives](unreceived-grants.md)
- [The value log](value-log.md)
- [Starting warm](warm-start.md)
- [Watches, and an index of filters](watches.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Wire version 2](wire-version-2.md)
- [The write-back cache against RocksDB alone](write-back-cache.md)
- [Write order (R22)](write-order.md)

## Notes on bugs

331 notes. [Known issues](../docs/known-issues.md) lists those that are open.

- [An absolute-form target got 404](absolute_form_target_gets_404.md)
- [Admin commands exited with 0 when their output was lost](admin_commands_ignore_output_errors.md)
- [A test of forced recovery failed on a busy machine](admin_commands_test_race.md)
- [The application cursors of a periodic job expired](application_cursors_expire_although_caught_up.md)
- [Application cursors stayed inside a completed snapshot](application_cursors_skip_changes_after_snapshot.md)
- [Damage in three different archive blocks lost intact history](archive_damage_in_different_blocks_loses_history.md)
- [Replacing the authority cost a gateway's clients their locks](authority_change_locks_out_gateway_clients.md)
- [A backup failed at its end if its endpoint had died](backup_fails_after_endpoint_failover.md)
- [A backup never completed over 40 Mbit/s](backup_never_completes_on_slow_link.md)
- [A disk error counted as invalid input](backup_on_full_disk_exits_with_2.md)
- [One lost cursor stopped a continuous backup in all partitions](backup_stops_after_partial_recovery.md)
- [A step of a wall clock moved a restore, and a feed's start](backward_clock_step_restores_later_writes.md)
- [A node with a bad sector waits while its peers limit their history](bad_sector_waits_while_peers_limit_history.md)
- [The build has the version that it refuses](build_has_version_that_it_refuses.md)
- [`lock` permission read a value through a claim](claim_retry_reads_forbidden_key.md)
- [Python and Go feeds missed changes made after the call](client_feed_starts_at_first_iteration.md)
- [Clients that failed on a healthy cluster](clients_miss_reachable_nodes.md)
- [Closing a client skipped a concurrent release](close_skips_concurrent_release.md)
- [A learner's uncommitted entry prevented every election](cold_start_waits_for_learner_entry.md)
- [A page future that the caller completed skipped its keys](completed_page_future_skips_keys.md)
- [Concurrent HTTP claims of large values made a server exit](concurrent_http_claims_exhaust_heap.md)
- [Concurrent HTTP gets of a large value made a server exit](concurrent_http_gets_exhaust_heap.md)
- [One slow batch left a Python or Go consumer with tiny batches](consumer_batch_limit_never_recovers.md)
- [A named consumer lost its partitions during a snapshot on a slow link](consumer_loses_partitions_in_snapshot_on_slow_link.md)
- [No named consumer ran for an hour after a restore](consumer_never_times_out_in_lock_holdoff.md)
- [A consumer's poll never timed out beside large gets](consumer_poll_never_times_out_beside_large_gets.md)
- [`feed --consumer --exec` repeated a slow record for ever](consumer_repeats_slow_record_forever.md)
- [A retried consumer reset or deletion applied twice](consumer_reset_ignores_idempotency_key.md)
- [Every consumer shard had an empty owner](consumer_shard_owner_is_empty.md)
- [`consumer skip` could not pass a restored key](consumer_skip_fails_after_restore.md)
- [`consumer skip` could not skip a `history_gap`](consumer_skip_fails_at_history_gap.md)
- [An HTTP wait that was continued without `wait_ms` never ended](continued_wait_without_wait_ms_never_ends.md)
- [A started copy corrupted the original's linked journal](copy_with_linked_journal_corrupts_original.md)
- [A corrected backward step left a backup's end in the past](corrected_backward_step_rewinds_backup.md)
- [A node in a crash loop was never replaced](crash_looping_node_is_never_replaced.md)
- [Ctrl-C stopped the manager before the nodes had handed over](ctrl_c_stops_manager_before_handover.md)
- [A valid cursor expired while lost archive files were repaired](cursor_expires_during_archive_repair.md)
- [A cursor was saved after a failed sync](cursor_file_saved_after_failed_sync.md)
- [A cursor file of one partition narrowed later runs](cursor_of_one_partition_accepts_wider_read.md)
- [Three flipped bits in different partitions stopped the cluster](damage_in_different_partitions_stops_all.md)
- [A node that found damage could not rejoin after the managers had moved](damage_restart_forgets_moved_manager.md)
- [Damaged indexes in three different archive files lost intact history](damaged_archive_indexes_lose_history.md)
- [A forced recovery deleted keys that other replicas had intact](damaged_copy_procedure_deletes_intact_keys.md)
- [A node with `state` on its own volume could not move its stores aside](damaged_state_volume_prevents_start.md)
- [A damaged table in a large store made every start exit with `NotFound`](damaged_table_of_large_store_prevents_start.md)
- [A link to an absent cursor file skipped changes](dangling_cursor_link_skips_changes.md)
- [An undated HTTP attempt applied twice after a long delay](delayed_http_attempt_applies_twice.md)
- [Deleting keys did not free a full disk](deleted_inline_rows_keep_disk_full.md)
- [A distant replica never rejoined under steady writes](distant_replica_never_joins.md)
- [The documents disagree in 16 details](documents_disagree.md)
- [No drain or move completed on real processes](drain_never_completes.md)
- [A drained node kept the feature level down](drained_node_blocks_increments_after_upgrade.md)
- [A drained, stopped node blocked the withdrawal of a revocation](drained_node_blocks_withdrawal_of_revocation.md)
- [A start from `earliest` skipped the history of a restarting node](earliest_skips_history_of_restarting_node.md)
- [A start from `earliest` skips the history of a stopped, unmounted node](earliest_skips_history_of_stopped_unmounted_node.md)
- [A start from `earliest` expired at once](earliest_start_expires_at_once.md)
- [An HTTP wait that had missed its turn was reported as still queued](ended_http_wait_reported_as_queued.md)
- [HTTP feed readers of zero-filled values made a gateway exit](escaped_feed_events_exhaust_heap.md)
- [An exceeded quota ended the node](exceeded_quota_ends_node.md)
- [Background processes of `feed --exec` outlived it](exec_background_process_outlives_feed.md)
- [A descendant of `feed --exec` overwrote newer output](exec_descendant_writes_after_next_run.md)
- [`feed --exec` failed if its first command was quicker than the watchdog](exec_fails_before_watchdog_starts.md)
- [A job went to a worker that had just exited](exited_worker_claims_later_job.md)
- [One gateway's expired certificate ended its feed readers](expired_gateway_ends_feed_readers.md)
- [Claims timed out behind jobs that expired together](expired_jobs_stall_claims.md)
- [A mass expiry stalled scans and backups](expired_keys_stall_scan_and_backup.md)
- [A mass expiry of large values still failed a backup](expired_large_values_stall_backup.md)
- [The expiry of large values ended every replica](expiry_of_large_values_exhausts_heap.md)
- [Two faults in the handling of files at a start](failed_calls_at_start.md)
- [A long-running command exited with 1 when its JVM failed](failed_jvm_exits_with_1.md)
- [A failed `stat` made a node overwrite its journal](failed_stat_overwrites_journal.md)
- [A failed sync of the value log deadlocked the node](failed_value_log_sync_hangs_node.md)
- [A failure event reset a reader's last event id](failure_event_resets_last_event_id.md)
- [`feed` appended a change to a partial line](feed_output_joins_change_to_partial_line.md)
- [A fenced write could follow a write that the next holder had not seen](fenced_write_follows_unseen_write.md)
- [Fenced writes failed while one link was cut](fenced_writes_fail_on_cut_link.md)
- [The first placement caused failovers](first_placement_causes_failovers.md)
- [A first renewal waited for its connection](first_renewal_waits_for_connection.md)
- [A first start on a full disk made a damaged copy every second](first_start_on_full_disk_reports_damage.md)
- [Two gaps in the limit on a secondary's memory](follower_share_gaps.md)
- [A gateway that was frozen with a primary read a stale value](frozen_gateway_and_primary_read_stale.md)
- [A frozen gateway or a delayed attempt applied an HTTP write twice](frozen_gateway_applies_write_twice.md)
- [An HTTP retry applied twice after a freeze of the primary](frozen_primary_discards_request_ids.md)
- [A node with a full disk and a small heap ran out of memory](full_disk_exhausts_heap.md)
- [A full `state` volume was never noticed](full_state_volume_is_not_detected.md)
- [A ready gateway refused HTTP calls without its endpoints](gateway_http_needs_configured_endpoint.md)
- [A gateway's renewed certificate locked out its clients with certificates](gateway_renewal_locks_out_certificate_clients.md)
- [A gateway stays ready while it is cut off with the manager leader](gateway_stays_ready_beside_manager_leader.md)
- [`get --json` omitted the TTL](get_json_omits_ttl.md)
- [Go reported an applied write as a definite refusal](go_cancel_cause_hides_applied_write.md)
- [Go retried on dead pooled connections](go_reuses_dead_connections.md)
- [An acquisition that held its lock reported no effect](granted_lock_reported_as_no_effect.md)
- [Behind the documented HAProxy, an exited waiter got the lock](haproxy_keeps_exited_waiter.md)
- [The copy of history stopped when space returned in steps](history_copy_stops_when_space_returns_in_steps.md)
- [History that was deleted above the reserve was not copied back](history_not_copied_back_above_reserve.md)
- [A gateway with a long command line was not recognized](host_control_misses_gateway_with_long_command.md)
- [`host restart` stopped a node that could not start again](host_restart_stops_node_before_checking_jvm.md)
- [One missing volume stopped a whole host](host_run_exits_on_missing_volume.md)
- [A new `host run` started its gateway beside the draining one](host_run_replaces_draining_gateway.md)
- [An HTTP/1.0 caller got a chunked feed](http_1_0_feed_is_chunked.md)
- [Python and Go lock waits ended with the wrong result](http_client_waits_end_with_wrong_result.md)
- [Python and Go aborted transfers that were progressing](http_clients_abort_slow_transfers.md)
- [Python and Go stayed on a name's paused address](http_clients_stay_on_first_address.md)
- [A slow Python or Go consumer repeated its first batch for ever](http_consumer_repeats_slow_batch_forever.md)
- [A Python or Go consumer repeated one large transaction for ever](http_consumer_repeats_slow_transaction_forever.md)
- [An HTTP consumer stalled on a gateway that could not reach one node](http_consumer_stalls_on_gateway_with_cut_link.md)
- [Each page of an HTTP listing read a value of every partition](http_listing_reads_every_partition_per_page.md)
- [One busy key stopped an HTTP delete by prefix](http_prefix_deletion_starves_on_busy_key.md)
- [A partial or encoded PUT replaced the value by a fragment](http_put_stores_partial_body.md)
- [HTTP streams stayed on a gateway that was cut off](http_streams_stall_on_cut_off_gateway.md)
- [Paused uploads made a server refuse every HTTP caller](http_uploads_block_other_principals.md)
- [An HTTP lock waiter lost its lease in a short failover](http_waiter_loses_lease_in_failover.md)
- [One principal's watches cost others their locks](http_watches_lock_out_renewals.md)
- [A primary whose row loads hung kept its partitions](hung_primary_without_records_stays.md)
- [An idle gateway's HTTP API missed the replacement of all nodes](idle_gateway_http_misses_replaced_nodes.md)
- [The cursor of an idle watch expired](idle_watch_cursor_expires.md)
- [`import` reported a conflict for a key that had just expired](import_reports_conflict_for_absent_key.md)
- [Writes were acknowledged with every in-sync copy on one host](in_sync_replicas_on_one_host.md)
- [An interrupted `init --for-restore` could not be repeated](init_for_restore_cannot_be_repeated.md)
- [The example worker exited after a pause](job_worker_crashes_after_pause.md)
- [A second instance ended a consumer that was reading its snapshot](joining_instance_ends_snapshot_consumer.md)
- [One legal transaction blocked the feed, and ended watched replicas](large_record_stops_feed_and_nodes.md)
- [A late grant stayed held after an outage of over a minute](late_grant_kept_after_long_outage.md)
- [A volume that was mounted below a running node was damaged](late_mount_damages_volume.md)
- [The launcher ignored a Ctrl-C during its trial start](launcher_ignores_ctrl_c.md)
- [A node that caught up ran out of heap for locks](learner_locks_exhaust_heap.md)
- [A learner raised a lost-record alarm without a loss](learner_raises_false_lost_record_alarm.md)
- [A node that caught up ran out of heap for its store batches](learner_still_exhausts_small_heap.md)
- [A lease ended before the time that was shown](lease_ends_before_shown_time_after_freeze.md)
- [A lease ended late although one replica kept the time](lease_ends_late_although_replica_kept_time.md)
- [An HTTP listing timed out on a distant gateway](listing_times_out_on_distant_gateway.md)
- [Listings of an unavailable partition blocked all others](listings_of_unavailable_partition_block_others.md)
- [A copy of a live backup could not be restored](live_backup_copy_lacks_new_segment.md)
- [A lock ends late after a freeze and a failover](lock_ends_late_after_freeze_and_failover.md)
- [An acquisition in the holdoff blocked its client's writes](lock_holdoff_blocks_writes.md)
- [A read of a lock delays its expiry after a freeze](lock_read_delays_expiry_after_freeze.md)
- [`lock run` changed variables that bash interprets](lock_run_changes_environment.md)
- [A child of the command survived SIGKILL to all supervisors](lock_run_child_survives_killed_supervisors.md)
- [The command of `lock run` outlived its supervisors](lock_run_command_survives_two_kills.md)
- [`lock run` dropped a signal to its group](lock_run_drops_group_signal.md)
- [`lock run` exited with 0 after it had ended its command](lock_run_exits_0_after_ending_command.md)
- [`lock run` killed its caller's processes](lock_run_kills_callers_processes.md)
- [`lock run` killed a sidecar that forked during its start](lock_run_kills_daemonizing_sidecar.md)
- [A late child of the command survived SIGKILL to all supervisors](lock_run_late_child_survives_killed_supervisors.md)
- [`lock run` mishandled closed and many descriptors](lock_run_mishandles_descriptors.md)
- [One caller's locks made a secondary run out of memory](locks_through_several_primaries_exhaust_secondary.md)
- [A denied request with a long key made a node exit](long_denied_key_crashes_node.md)
- [A relayed get with a long key made a node exit](long_relayed_key_crashes_node.md)
- [Loss callbacks shortened the stall that a lease survives](loss_callbacks_shorten_survivable_stall.md)
- [Loss callbacks started after the next grant](loss_callbacks_start_after_next_grant.md)
- [Different lost archive files on three replicas lost intact history](lost_archive_files_lose_history.md)
- [A file of lost records omitted TTLs](lost_record_file_omits_ttl.md)
- [One malformed consumer failed every backup](malformed_consumer_blocks_backup.md)
- [A manager exited on a full disk](manager_exits_on_full_disk.md)
- [A manager stayed on the directory below its late volume](manager_misses_late_mounted_volume.md)
- [`manager recover` changed files without `--force`](manager_recover_renames_damaged_log.md)
- [`manager replace` could not reach a leader that was being replaced](manager_replace_cannot_reach_outgoing_leader.md)
- [The managers elected no leader after a wipe that followed a cold start](managers_elect_no_leader_after_wipe.md)
- [Managers on old disks promoted evicted replicas](managers_lose_entries_and_promote_evicted.md)
- [A long list of revocations overloaded each new manager leader](many_revocations_unlink_nodes.md)
- [Short HTTP headers exhausted the heap](many_short_headers_exhaust_heap.md)
- [A put of one key stopped every backup](marker_key_blocks_backups.md)
- [A move kept its surplus replicas for good](move_keeps_surplus_replicas.md)
- [A needed replica refused a snapshot that fit](needed_replica_refuses_snapshot_that_fits.md)
- [A needed replica filled its disk](needed_replica_replays_history_until_disk_is_full.md)
- [A needed replica waited for space for its snapshot](needed_replica_waits_for_snapshot_space.md)
- [A new consumer was reported as lost](new_consumer_in_old_slot_gets_cursor_expired.md)
- [A new manager leader replaced the primaries of nodes that reconnected late](new_leader_replaces_late_nodes.md)
- [A start from `earliest` skipped history during a blocked repair](new_start_skips_history_during_blocked_repair.md)
- [A node could not restart after the managers had moved](node_cannot_rejoin_after_manager_move.md)
- [`node remove` through a gateway failed although it took effect](node_remove_through_gateway_fails.md)
- [Running nodes forgot the managers' new addresses](nodes_forget_replaced_managers.md)
- [A change of locale made nodes discard intact stores](non_ascii_path_is_taken_for_damage.md)
- [An old disk copy ended a new lock early](old_disk_clock_ends_lock_early.md)
- [An uncommitted record on an old disk copy ended a new lock early](old_disk_uncommitted_record_ends_lock_early.md)
- [`onLost` was dropped at a thread limit](on_lost_dropped_at_thread_limit.md)
- [A releasing transaction delayed or suppressed `onLost`](on_lost_waits_for_releasing_transaction.md)
- [One principal took all of a server's HTTP feed streams](one_principal_takes_all_http_feeds.md)
- [Overlapping holds in runs on many machines](overlapping_holds_on_many_machines.md)
- [A past step of the backup's clock cut later restores short](past_clock_step_truncates_restore_time.md)
- [A resumed gateway renewed the lock of a dead worker](paused_gateway_renews_dead_holder.md)
- [A paused instance of `PostgresMirror` blocked the others](paused_mirror_blocks_other_instances.md)
- [A delete by prefix left the write order](prefix_deletion_deletes_later_put.md)
- [An abandoned HTTP prefix deletion deleted later puts](prefix_deletion_outlives_retry.md)
- [A primary whose state writer hung kept its partitions](primary_with_hung_state_store_keeps_partitions.md)
- [A primary that could not connect to any peer was never replaced](primary_without_outgoing_links_stays.md)
- [A partition waited for a node whose store was declared lost](promotion_waits_for_node_with_lost_store.md)
- [A proxy's JSON error hid an applied write](proxy_json_error_hides_applied_write.md)
- [Puts spent a node's whole reserve](puts_consume_disk_reserve.md)
- [Forked Python workers read each other's responses](python_client_shares_connections_after_fork.md)
- [A closed Python consumer stayed open behind a proxy](python_consumer_stays_open_behind_closing_proxy.md)
- [A closed Python consumer kept its shards while a forked worker lived](python_consumer_stays_open_in_forked_workers.md)
- [An interrupted Python acquisition was renewed for ever](python_interrupted_acquisition_renews_forever.md)
- [Python's `on_lost` was killed when the program ended](python_on_lost_dies_at_exit.md)
- [A release in a Python signal handler deadlocked](python_release_in_signal_handler_deadlocks.md)
- [Queued batches timed out one after another](queued_batches_time_out_one_after_another.md)
- [A read error made a node give up the longest history](read_error_discards_longest_history.md)
- [Temporary read errors destroyed intact data](read_errors_destroy_intact_data.md)
- [A read outage left intact replicas marked as damaged](read_outage_leaves_replicas_damaged.md)
- [Readers hung while a repairing replica could not reach a peer](reader_hangs_behind_unreachable_repair_source.md)
- [A feed reader stayed on the standby's nodes](reader_stays_on_standby_node.md)
- [Readers were not forwarded](readers_are_not_forwarded.md)
- [Readers stayed on a deposed primary](readers_stay_on_deposed_primary.md)
- [Readers stayed on a removed replica](readers_stay_on_removed_replica.md)
- [Readers stayed on a replica whose log reads hung](readers_stay_on_replica_with_hung_reads.md)
- [A rebuild after a bad sector depended on settings instead of history](rebuild_confirmed_by_settings.md)
- [A rebuild repeated for ever](rebuild_repeats_after_history_is_deleted.md)
- [A rebuild stopped both peers at their own bad sectors](rebuild_stops_peers_with_unreadable_sectors.md)
- [Rebuilt replicas gave up the history, and its last copy was deleted](rebuilt_replicas_give_up_history.md)
- [A recent copy and an unmounted volume lost a write](recent_copy_and_unmounted_volume.md)
- [Two recent disk copies lost an acknowledged write](recent_disk_copies_lose_writes.md)
- [A node whose disk had recovered was evicted again and again](recovered_disk_stays_slow.md)
- [A refused application cursor was stored](refused_application_cursor_breaks_monitoring.md)
- [Refused calls kept a Python or Go client on a dead endpoint](refused_calls_pin_client_to_dead_endpoint.md)
- [A lack of space got an intact replica rebuilt](refused_discard_marks_learner_damaged.md)
- [An HTTP lock wait got 403 but held the lock](refused_lock_wait_holds_lock.md)
- [A peer that refused connections was never evicted](refused_peer_is_never_evicted.md)
- [A put on a full disk held up deletes and releases](refused_put_blocks_release_on_full_disk.md)
- [Ending many watched keys stalled the replicas](release_of_watched_keys_stalls_replicas.md)
- [A release by token gave a lock two holders](release_without_secret_gives_two_holders.md)
- [A removed node's volume deleted the last copy](removed_node_deletes_only_copy.md)
- [A repeated claim polled in a busy loop](repeated_claim_polls_in_busy_loop.md)
- [A repeated HTTP lock wait got another result](repeated_lock_wait_changes_result.md)
- [Replaced reproduction scripts](replaced_scripts.md)
- [A reader that named `history_gap` got no gap](requested_history_gap_is_never_delivered.md)
- [A restart beside a cut-off node blocks partitions](restart_beside_cut_off_node_blocks_partitions.md)
- [A restart beside a dead node blocks a start from `earliest`](restart_beside_dead_node_blocks_earliest.md)
- [One restart during a long move cost a node its replicas](restart_during_long_move_rebuilds_node.md)
- [An error told a caller to end the lease of another lock](restart_error_names_lease_of_another_lock.md)
- [A restart moved replicas between zones](restart_moves_replicas_between_zones.md)
- [A restarted manager accepted a revoked admin](restarted_manager_accepts_revoked_admin.md)
- [A node that restarted on a nearly full disk could not delete its history](restarted_node_cannot_delete_history.md)
- [A restore failed over 10 Mbit/s](restore_fails_on_slow_link.md)
- [A repeated `restore --time` restored half a transaction](restore_time_from_two_copies_splits_transaction.md)
- [`restore --time` omitted writes after an upgrade](restore_time_misses_writes_after_upgrade.md)
- [A retention of `1M` deleted backups and history](retention_in_months_deletes_history.md)
- [A retried claim polled in a busy loop](retried_claim_polls_in_busy_loop.md)
- [Three costs in the state store](reverse_scan_reads_deleted_keys.md)
- [A full list kept a new revocation from spreading](revocations_beyond_limit_do_not_spread.md)
- [A node with a stale access file served a revoked token](revoked_token_works_on_stale_server.md)
- [The watch of a revoked credential stayed silent behind a gateway](revoked_watch_hangs_behind_gateway.md)
- [A saturated client loses its leases](saturated_client_loses_leases.md)
- [A saturated cluster evicts healthy replicas and loses leases](saturated_cluster_evicts_healthy_replicas.md)
- [Importing the output of `scan --json` made keys permanent](scan_json_omits_ttls.md)
- [`scan --json` printed a lease id as a number](scan_json_prints_lease_as_number.md)
- [One scan of expired keys stalled the scans of other callers](scan_of_due_keys_stalls_other_scans.md)
- [A scan of an unknown partition made a node exit](scan_of_unknown_partition_crashes_node.md)
- [A scan on a slow link cost a client its locks](scan_on_slow_link_loses_locks.md)
- [A scan waited for the expiry of every key in its range](scan_waits_for_expired_keys.md)
- [Scrapes had no lag during a long measurement](scrapes_lack_lag_during_long_measurement.md)
- [A second failed read deleted the last copy of history](second_read_error_drops_last_history.md)
- [The manager leader reported serving partitions as unavailable](serving_partitions_reported_unavailable.md)
- [A free lock was refused under a shared lease](shared_lease_acquisition_refused_locally.md)
- [An acquisition under a shared lease left the write order](shared_lease_acquisition_reordered.md)
- [Two tasks held one ShedLock lock after a recovery](shedlock_two_holders_after_recovery.md)
- [An error of `short_ids` ended an EventSource for good](short_ids_error_ends_event_source.md)
- [One restart made a suspended replica fill its disk](short_restart_fills_disk_of_suspended_replica.md)
- [A node that exited during a flush hung for ever](sigterm_during_flush_hangs_node.md)
- [A client stayed with a silent forwarder](silent_forwarder_loses_locks.md)
- [Slow manager disks kept nodes down](slow_manager_disks_keep_nodes_down.md)
- [Slow shard claims kept a consumer from ever reading](slow_shard_claims_livelock_consumer.md)
- [Slow snapshot readers exhausted the heap](slow_snapshot_readers_exhaust_heap.md)
- [A restarted node filled its disk with staged snapshots](snapshot_fills_disk_of_restarted_node.md)
- [`snapshotIfExpired` missed removals silently](snapshot_if_expired_misses_removals.md)
- [`snapshotIfExpired` repeated what the cursor covered](snapshot_if_expired_repeats_changes.md)
- [`snapshotIfExpired` repeated all rows after any forced recovery](snapshot_if_expired_repeats_rows_after_recovery.md)
- [Snapshots and backups failed on slow links](snapshots_fail_on_slow_link.md)
- [A revocation ended with the only node whose file had it](spread_revocation_ends_with_its_node.md)
- [A stale report unassigned the only node with the history](stale_report_unassigns_history_source.md)
- [A stale route gave an unknown outcome](stale_route_gives_unknown_outcome.md)
- [Stalled feed readers got other principals' writes refused](stalled_feed_readers_block_other_writers.md)
- [Stalled feed readers made a gateway or a primary exit](stalled_feed_readers_exhaust_memory.md)
- [Stalled HTTP watches exhausted the heap](stalled_http_watches_exhaust_heap.md)
- [A starting manager accepted a revoked certificate over HTTP](starting_manager_accepts_revoked_certificate.md)
- [The status page's outage test depended on the placement](status_page_test_depends_on_placement.md)
- [Status called a restart safe with two replicas on one host](status_safe_with_replicas_on_one_host.md)
- [A stopped HTTP waiter blocks a lock for its period](stopped_http_waiter_blocks_lock_for_its_period.md)
- [A stopped waiter got the lock and blocked it](stopped_waiter_blocks_lock_for_its_period.md)
- [A Python or Go stream alternated between two cut-off gateways](stream_alternates_between_cut_off_gateways.md)
- [A node without replicas ended its HTTP streams while the managers were down](streams_end_on_node_without_replicas.md)
- [Streams stalled on a gateway that was cut off together with one node](streams_stall_on_gateway_cut_off_with_node.md)
- [Suspended learners blocked the catch-up of others](suspended_learners_block_catch_up.md)
- [A suspended replica kept a partition stalled](suspended_replica_blocks_partition.md)
- [Nodes accepted each other's volumes](swapped_journal_volumes_lose_writes.md)
- [Listings of a hash-tagged prefix all failed under load](tagged_listings_collapse.md)
- [Hash-tagged listings exhausted a small heap](tagged_listings_exhaust_heap.md)
- [A test of record ages, shedding, health, the history floor and tracing](test_of_ages_health_history_and_tracing.md)
- [A start at a time failed after a rebuild](time_start_fails_after_rebuild.md)
- [A start at a time repeated changes of 0.1.0](time_start_repeats_changes_before_upgrade.md)
- [A deposed primary resolved a start time too early](time_start_repeats_earlier_changes.md)
- [A start at a time skipped changes before a handover](time_start_skips_changes_before_handover.md)
- [A timed-out transaction kept its lock](timed_out_transaction_keeps_lock.md)
- [Tokens fell after a forced recovery on a fast clock](tokens_fall_after_recovery_on_fast_clock.md)
- [Tokens fell after the restore of an early backup](tokens_fall_after_restore_of_early_backup.md)
- [Tokens fell at the second restore of a backup](tokens_fall_after_second_restore.md)
- [One damaged checkpoint stopped backups and restores](truncated_checkpoint_stops_backup.md)
- [A key expired early after a short freeze of its primary](ttl_ends_early_after_frozen_primary.md)
- [A TTL ended at once when a replica joined across a freeze](ttl_ends_early_after_join_across_freeze.md)
- [A TTL ended late after a freeze and a failover on an idle partition](ttl_ends_late_after_failover_on_idle_partition.md)
- [A TTL ends late after four freezes and a failover](ttl_ends_late_after_four_freezes.md)
- [A TTL ended late after a second freeze and a failover](ttl_ends_late_after_second_freeze_and_failover.md)
- [A TTL ended late although one replica kept the time](ttl_ends_late_although_replica_kept_time.md)
- [Two damaged secondaries were never repaired](two_damaged_replicas_never_repaired.md)
- [A node that is unassigned on its empty mount point deletes the last history](unassigned_unmounted_node_deletes_history.md)
- [Unavailable partitions stalled the snapshot of the others](unavailable_partitions_stall_snapshot.md)
- [An unknown consumer started at a time after a restore](unknown_consumer_starts_at_time_after_restore.md)
- [The last copy of the history was unassigned after a start without its volume, or on a stale report](unmounted_source_ends_history_copy.md)
- [A consumer of 0.1.0 was unknown to the managers](unopened_consumer_is_not_registered.md)
- [A primary that could not reach its last secondary got no spare](unreachable_last_secondary_gets_no_spare.md)
- [Unread responses to claims took over 2 GiB](unread_claims_exhaust_memory.md)
- [An unreadable sector ended its node at every start or read](unreadable_journal_sector_prevents_start.md)
- [A manager that could not read its log exited at every start](unreadable_manager_log_is_never_repaired.md)
- [An unreadable sector ended the node again and again](unreadable_sector_is_never_repaired.md)
- [A claim that nobody received blocked its key after a restart](unreceived_claim_blocks_key_after_restart.md)
- [An HTTP grant that nobody received blocked its lock after a restart](unreceived_http_grant_blocks_lock_after_restart.md)
- [`feed --until-caught-up` never timed out beside writes](until_caught_up_hangs_beside_writes.md)
- [`feed --until-caught-up` never timed out with `--on-assign`](until_caught_up_hangs_with_on_assign.md)
- [`untilCaughtUp` trusted the cursors of a dead instance](until_caught_up_trusts_unresumed_shards.md)
- [A learner that blocked partitions needed got every caller refused](urgent_learner_blocks_all_callers.md)
- [A valid cursor expired while a replica was cut off from its peers](valid_cursor_expires_while_replica_is_cut_off.md)
- [A waiting claim failed with a short call timeout](waiting_claim_unavailable_with_short_timeout.md)
- [Waiting claims and lock waits stayed on a deposed primary](waits_stay_on_deposed_primary.md)
- [Inbound bulk data cost a client its locks](watch_burst_loses_locks.md)
- [A watch's first batch omitted an existing key](watch_first_batch_omits_existing_key.md)
- [A watch's first batch omitted a key that was being overwritten](watch_first_batch_omits_rewritten_key.md)
- [A watch reported another id for a restored key](watch_id_differs_after_restore.md)
- [An HTTP watch never flagged the end of a small state](watch_omits_snapshot_complete.md)
- [Checks of the simulator and of histories that had been loosened](weakened_checks.md)
- [Loosened checks of the clients and the command line](weakened_checks_clients.md)
- [A wrong replica and its copy outvoted the intact one](wrong_copy_outvotes_intact_replica.md)
- [Unread watches starved one that was polled without a timeout](zero_timeout_watch_starves.md)
