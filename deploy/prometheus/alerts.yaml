# Alert rules for the job "tenure". docs/runbook.md has a section for each.
groups:
  - name: tenure
    rules:
      # The problems of `tenure status`, as the manager leader sees them, or else as the nodes do.
      - record: job_kind:tenure_problems:max
        expr: >-
          max by (job, kind) (tenure_problems and on (job, instance) tenure_manager_is_leader == 1)
          or max by (job, kind) (tenure_problems)
      - alert: TenurePartitionsUnavailable
        # A node that runs without a manager link reports no_manager_leader. If none does, they are down.
        expr: >-
          job_kind:tenure_problems:max{kind="partitions_unavailable"} > 0
          or (job_kind:tenure_problems:max{kind="partitions_unknown"} > 0
          unless on (job) tenure_problems{kind="no_manager_leader"} > 0)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions refuse requests."}
      - alert: TenurePartitionsUnknown
        expr: job_kind:tenure_problems:max{kind="partitions_unknown"} > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The manager leader hears no replica of {{ $value }} partitions, so they are down or cannot fail over."}
      - alert: TenureHealthUnknown
        expr: count by (job) (up{job="tenure"}) unless count by (job) (tenure_healthy)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No process reports the cluster's health, so it may be down altogether."}
      - alert: TenurePartitionsDegraded
        expr: job_kind:tenure_problems:max{kind="partitions_degraded"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} partitions have only two in-sync replicas."}
      - alert: TenureNodeDown
        expr: job_kind:tenure_problems:max{kind="node_down"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are down, or cut off from the managers."}
      - alert: TenureManagerDown
        expr: job_kind:tenure_problems:max{kind="manager_down"} > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} managers are down, so another restart may lose the majority."}
      - alert: TenureNodeSuppressed
        expr: job_kind:tenure_problems:max{kind="node_suppressed"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are slow or unstable, and are kept out of the in-sync sets."}
      - alert: TenureGrantsWithheld
        expr: job_kind:tenure_problems:max{kind="grants_withheld"} > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No lock is granted until the old site is known to be stopped."}
      - alert: TenureSiteUnreachable
        expr: job_kind:tenure_problems:max{kind="site_unreachable"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The other site does not answer."}
      - alert: TenureNoStandby
        expr: job_kind:tenure_problems:max{kind="no_standby"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "No standby can be promoted."}
      - alert: TenureStandbyLagging
        expr: job_kind:tenure_problems:max{kind="standby_lagging"} > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The standby is over 10 s behind."}
      - alert: TenureMoveStuck
        expr: job_kind:tenure_problems:max{kind="move_stuck"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} replica moves make no progress."}
      - alert: TenureSettingsDiffer
        expr: job_kind:tenure_problems:max{kind="settings_differ"} > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} settings differ between servers."}
      - alert: TenureStoresReplaced
        expr: job_kind:tenure_problems:max{kind="stores_replaced"} > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes have moved damaged stores aside and started empty."}
      - alert: TenureProcessDown
        expr: up{job="tenure"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: TenureProcessNotReady
        expr: tenure_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs, but is not connected to its cluster."}
      - alert: TenureNoManagerLeader
        expr: max by (job) (tenure_manager_linked) == 0 or max by (job) (tenure_manager_is_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No manager leads, or no node reaches it, so no partition can fail over."}
      - alert: TenureFrequentFailovers
        expr: max by (job) (changes(tenure_failovers_total[30m])) > 3
        labels: {severity: warning}
        annotations: {summary: "Partitions failed over at least {{ $value }} times in 30 minutes."}
      - alert: TenureFrequentEvictions
        expr: max by (job) (changes(tenure_evictions_proposed_total[15m])) > 5
        labels: {severity: warning}
        annotations: {summary: "Slow secondaries were evicted at least {{ $value }} times in 15 minutes."}
      - alert: TenureSlowSync
        expr: histogram_quantile(0.99, rate(tenure_journal_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of journal syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."}
      - alert: TenureCommitsDelayed
        expr: max by (job, node) (tenure_commit_delay_seconds) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }}, or one of its links, delays commits by {{ $value | humanizeDuration }} at the 98th percentile."}
      - alert: TenureOverloaded
        expr: >-
          rate(tenure_overload_refusals_total[1m]) > 0
          or sum by (job, instance) (rate(tenure_http_requests_seconds_count{status="429"}[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests per second."}
      - alert: TenureDiskSpaceLow
        expr: tenure_disk_free_bytes / tenure_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the disk of {{ $labels.instance }} is free."}
      - alert: TenureDiskFull
        expr: tenure_disk_nearly_full == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses puts."}
      - alert: TenureRetentionShortened
        expr: >-
          tenure_retention_held_seconds < 0.75 * tenure_retention_configured_seconds
          and increase(tenure_early_history_deletions_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} holds only {{ $value | humanizeDuration }} of feed history."}
      - alert: TenureConsumerStalled
        expr: >-
          max by (job, consumer) (tenure_consumer_lag_seconds > 120 and delta(tenure_consumer_lag_seconds[3m]) > 0
          unless delta(tenure_consumer_snapshot_partitions[3m]) < 0 unless tenure_consumer_instances == 0)
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Consumer {{ $labels.consumer }} is {{ $value | humanizeDuration }} behind, and is not catching up."}
      - alert: TenureConsumerHasNoInstance
        expr: max by (job, consumer) (tenure_consumer_instances) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Consumer {{ $labels.consumer }} has no running instance."}
      - alert: TenureConsumerAtRisk
        expr: max by (job, consumer) (tenure_consumer_at_risk) == 1
        labels: {severity: warning}
        annotations: {summary: "Consumer {{ $labels.consumer }} lags by more than half of the retention window."}
      - alert: TenureConsumerLostHistory
        expr: max by (job, consumer) (tenure_consumer_expired_partitions) > 0
        labels: {severity: critical}
        annotations: {summary: "Consumer {{ $labels.consumer }} cannot resume in {{ $value }} partitions."}
      - alert: TenureConsumerLagUnknown
        expr: max by (job) (tenure_consumer_lag_measured) == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The lag of consumers cannot be measured."}
      - alert: TenureLostRecords
        expr: tenure_lost_record_files > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has saved writes that a recovery left out."}
      - alert: TenureScrubMismatch
        expr: increase(tenure_scrub_mismatches_total[1d]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} found replicas with different data."}
      - alert: TenureDataDamaged
        expr: >-
          increase(tenure_archive_corruptions_total[1d]) + increase(tenure_state_corruptions_total[1d]) > 0
          or job_kind:tenure_problems:max{kind="data_damaged"} > 0
        labels: {severity: warning}
        annotations: {summary: "{{ or $labels.instance \"A primary\" }} has found damaged data."}
      - alert: TenureCertificateExpiring
        expr: tenure_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."}
      - alert: TenureSecurityFileInvalid
        expr: tenure_security_files_valid == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot load a security file, so a revoked credential may still work."}
      - alert: TenureAccessFilesDiffer
        expr: max by (job) (tenure_access_file_hash) != min by (job) (tenure_access_file_hash)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The servers enforce different access files, so a revoked credential may still work."}
      - alert: TenureHeapNearlyFull
        expr: jvm_gc_live_data_size_bytes / jvm_gc_max_data_size_bytes > 0.85
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Live data takes {{ $value | humanizePercentage }} of the heap of {{ $labels.instance }}."}
