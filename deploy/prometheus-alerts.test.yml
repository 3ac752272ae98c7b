# Run with: promtool test rules deploy/prometheus-alerts.test.yml
rule_files: [prometheus-alerts.yml]
tests:
  # The job "quire-healthy" must raise no alert, and "quire-failing" must raise every one.
  - interval: 1m
    input_series:
      - {series: 'up{job="quire-healthy"}', values: 1+0x40}
      - {series: 'up{job="quire-failing"}', values: 0+0x40}
      - {series: 'quire_node_is_leader{job="quire-healthy", instance="a"}', values: 1+0x40}
      - {series: 'quire_node_is_leader{job="quire-healthy", instance="b"}', values: 0+0x40}
      - {series: 'quire_node_is_leader{job="quire-failing"}', values: 0+0x40}
      - {series: 'quire_cluster_nodes{job="quire-healthy", state="down"}', values: 0+0x40}
      - {series: 'quire_cluster_nodes{job="quire-failing", state="down"}', values: 2+0x40}
      - {series: 'quire_cluster_fault_tolerance{job="quire-healthy"}', values: 1+0x40}
      - {series: 'quire_cluster_fault_tolerance{job="quire-failing"}', values: 1+0x40}
      - {series: 'quire_cluster_tolerated_failures{job="quire-healthy"}', values: 1+0x40}
      - {series: 'quire_cluster_tolerated_failures{job="quire-failing"}', values: -1+0x40}
      - {series: 'quire_cluster_problems{job="quire-healthy"}', values: 0+0x40}
      - {series: 'quire_cluster_problems{job="quire-failing"}', values: 3+0x40}
      - {series: 'quire_gateway_stage_seconds_bucket{job="quire-healthy", stage="commit", le="0.0128"}', values: 0+600x40}
      - {series: 'quire_gateway_stage_seconds_bucket{job="quire-healthy", stage="commit", le="+Inf"}', values: 0+600x40}
      - {series: 'quire_gateway_stage_seconds_bucket{job="quire-failing", stage="commit", le="0.8192"}', values: 0+300x40}
      - {series: 'quire_gateway_stage_seconds_bucket{job="quire-failing", stage="commit", le="+Inf"}', values: 0+600x40}
      - {series: 'quire_gateway_commit_requests_total{job="quire-healthy", result="committed"}', values: 0+5x40}
      - {series: 'quire_gateway_commit_requests_total{job="quire-healthy", result="aborted"}', values: 0+5x40}
      - {series: 'quire_gateway_commit_requests_total{job="quire-failing", result="committed"}', values: 0+300x40}
      - {series: 'quire_gateway_commit_requests_total{job="quire-failing", result="aborted"}', values: 0+300x40}
      - {series: 'quire_builder_lag_seconds{job="quire-healthy"}', values: 1+0x40}
      - {series: 'quire_builder_lag_seconds{job="quire-failing"}', values: 60+0x40}
      - {series: 'quire_disk_total_bytes{job="quire-healthy"}', values: 2000000000+0x40}
      - {series: 'quire_disk_total_bytes{job="quire-failing"}', values: 100000000000+0x40}
      - {series: 'quire_disk_available_bytes{job="quire-healthy"}', values: 900000000+0x40}
      - {series: 'quire_disk_available_bytes{job="quire-failing"}', values: 900000000+0x40}
      - {series: 'process_start_time_seconds{job="quire-healthy"}', values: 0+0x40}
      - {series: 'process_start_time_seconds{job="quire-failing"}', values: 0+0x40}
      - {series: 'quire_node_logged_errors_total{job="quire-healthy"}', values: 0+0x40}
      - {series: 'quire_node_logged_errors_total{job="quire-failing"}', values: 1+0x40}
      - {series: 'quire_consensus_elections_total{job="quire-healthy"}', values: 1+0x40}
      - {series: 'quire_consensus_elections_total{job="quire-failing"}', values: 0+1x40}
      - {series: 'quire_cluster_node_is_slow{job="quire-healthy", node="1"}', values: 0+0x40}
      - {series: 'quire_cluster_node_is_slow{job="quire-failing", node="1"}', values: 1+0x40}
      - {series: 'quire_gateway_failed_reads_total{job="quire-healthy"}', values: 0+5x40}
      - {series: 'quire_gateway_failed_reads_total{job="quire-failing"}', values: 0+300x40}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{job="quire-failing"}', value: 15}]

  # After 1 minute, the job "quire-minority" loses its leader and "quire-stopped" its only node.
  - interval: 1m
    input_series:
      - {series: 'up{job="quire-minority", instance="a"}', values: 1 0+0x40}
      - {series: 'up{job="quire-minority", instance="b"}', values: 1+0x41}
      - {series: 'up{job="quire-stopped"}', values: 1 0+0x40}
      - {series: 'quire_node_is_leader{job="quire-minority", instance="a"}', values: 1 stale}
      - {series: 'quire_node_is_leader{job="quire-minority", instance="b"}', values: 0+0x41}
      - {series: 'quire_node_is_leader{job="quire-stopped"}', values: 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="QuireNoLeader"}', value: 2}
          - {labels: '{alertname="QuireDataUnavailable"}', value: 2}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="QuireNoLeader"}', value: 2}
          - {labels: '{alertname="QuireDataUnavailable"}', value: 2}
          - {labels: '{alertname="QuireNodeUnreachable"}', value: 2}
          - {labels: '{alertname="QuireReducedRedundancy"}', value: 2}
          - {labels: '{alertname="QuireUnhealthy"}', value: 2}

  - name: a backup that lags or has stopped
    interval: 1m
    input_series:
      - {series: 'quire_backup_lag_seconds{job="backup-quire", instance="current"}', values: 1+0x5}
      - {series: 'quire_backup_lag_seconds{job="backup-quire", instance="lagging"}', values: 1+60x5}
      - {series: 'up{job="backup-quire", instance="stopped"}', values: 1 0+0x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="QuireBackupBehind"}', value: 2}
