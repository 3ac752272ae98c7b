# Alert rules for one Quire cluster per scrape job. The job's name must start with "quire".
# docs/monitoring.md says what to do about each alert.
groups:
  - name: quire
    rules:
      # The second term covers a cluster of which no node answers, and which therefore has no series.
      - alert: QuireNoLeader
        expr: max by (job) (quire_node_is_leader) == 0 or max by (job) (up{job=~"quire.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no leader, so it cannot commit or take snapshots."

      - alert: QuireNodeUnreachable
        expr: up{job=~"quire.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."

      # Only the leader exports quire_cluster_*. The aggregation keeps an alert pending across elections.
      - alert: QuireNodeDown
        expr: max by (job) (quire_cluster_nodes{state="down"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The leader of {{ $labels.job }} does not hear from {{ $value }} of its nodes."

      # The next three conditions also hold without a leader. These rules must follow QuireNoLeader in its group.
      - alert: QuireReducedRedundancy
        expr: |
          min by (job) (quire_cluster_tolerated_failures) < max by (job) (quire_cluster_fault_tolerance)
            or 0 * max by (job) (ALERTS{alertname="QuireNoLeader"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} tolerates {{ $value }} more node failures, fewer than its fault tolerance."

      - alert: QuireDataUnavailable
        expr: min by (job) (quire_cluster_tolerated_failures) < 0 or max by (job) (ALERTS{alertname="QuireNoLeader"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some data of {{ $labels.job }} has no copy on a running node, or commits lack a write quorum."

      - alert: QuireUnhealthy
        expr: max by (job) (quire_cluster_problems) > 0 or max by (job) (ALERTS{alertname="QuireNoLeader"})
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has {{ $value }} problems that repair has not resolved."

      - alert: QuireHighCommitLatency
        expr: histogram_quantile(0.99, sum by (job, le) (rate(quire_gateway_stage_seconds_bucket{stage="commit"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency of {{ $labels.job }} is {{ $value | humanizeDuration }}."

      - alert: QuireNodeSlow
        expr: max by (job, node) (quire_cluster_node_is_slow) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} of {{ $labels.job }} is much slower than its peers."

      - alert: QuireReadsFailing
        expr: sum by (job) (rate(quire_gateway_failed_reads_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} reads of {{ $labels.job }} fail each second."

      - alert: QuireHighAbortRate
        expr: |
          sum by (job) (rate(quire_gateway_commit_requests_total{result="aborted"}[5m]))
            / (sum by (job) (rate(quire_gateway_commit_requests_total{result=~"committed|aborted"}[5m])) > 1)
            > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the transactions of {{ $labels.job }} abort."

      - alert: QuireHighIndexLag
        expr: quire_builder_lag_seconds > 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "An index partition on {{ $labels.instance }} lags by {{ $value | humanizeDuration }}."

      - alert: QuireLowDiskSpace
        expr: quire_disk_available_bytes / quire_disk_total_bytes < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free."

      # A node refuses puts below the smaller of 1 GiB and a tenth of its disk.
      - alert: QuireDiskFull
        expr: quire_disk_available_bytes < clamp_max(quire_disk_total_bytes / 10, 2 ^ 30)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free, and refuses puts."

      # The last term covers damage that a node finds while it starts, before its first scrape.
      - alert: QuireDamageFound
        expr: |
          increase(quire_blob_damaged_items_total[1h]) > 0
            or increase(quire_builder_damaged_files_total[1h]) > 0
            or increase(quire_node_logged_errors_total[1h]) > 0
            or (quire_node_logged_errors_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data or a disk error. Read its log."

      - alert: QuireFrequentElections
        expr: sum by (job) (increase(quire_consensus_elections_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "The voters of {{ $labels.job }} started {{ $value | printf \"%.0f\" }} elections in 15 minutes."

  # The job that scrapes `quire backup --follow` needs a name that starts with "backup-quire".
  - name: quire-backup
    rules:
      - alert: QuireBackupBehind
        expr: quire_backup_lag_seconds > 60 or quire_backup_failed_snapshots > 5 or up{job=~"backup-quire.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The backup on {{ $labels.instance }} has stopped, is over a minute behind, or cannot take a snapshot."
