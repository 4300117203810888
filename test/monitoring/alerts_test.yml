# For "promtool test rules". Every alert is silent in a healthy cluster, and fires on its own fault.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 30s
tests:
  - name: a healthy cluster, with one failover
    interval: 1m
    input_series:
      - {series: 'up{job="w", instance="a"}', values: 1x130}
      - {series: 'up{job="not-wick", instance="z"}', values: 0x130}
      - {series: 'wick_build_info{job="w", instance="a"}', values: 1x130}
      - {series: 'wick_ready{job="w", instance="a"}', values: 1x130}
      - {series: 'wick_has_coordinator{job="w", instance="a"}', values: 1x130}
      - {series: 'wick_raft_term{job="w", instance="a"}', values: 3x110 4x20}
      - {series: 'wick_stale_epoch_rejections_total{job="w", instance="a"}', values: 0x112 2000x18}
      - {series: 'wick_origin_unsaved_total{job="w", instance="a"}', values: 0x110 300x20}
      - {series: 'wick_cluster_nodes{job="w", instance="a"}', values: 200x130}
      - {series: 'wick_cluster_nodes_up{job="w", instance="a"}', values: 199x130}
      - {series: 'wick_cluster_under_replicated_segments{job="w", instance="a"}', values: 0x110 900x10 0x10}
      - {series: 'wick_disk_fault{job="w", instance="a"}', values: 0x130}
      - {series: 'wick_disk_free_bytes{job="w", instance="a"}', values: 1000000-10x130}
      - {series: 'wick_backup_timestamp_seconds{job="w", instance="a"}', values: 0x130}
      - {series: 'wick_backup_interval_seconds{job="w", instance="a"}', values: 0x130}
      - {series: 'wick_cluster_room_seconds{job="w", instance="a"}', values: 3000000-60x130}
      - {series: 'wick_origin_refusals_total{job="w", instance="a", reason="not_found"}', values: 0+5x130}
      - {series: 'wick_origin_start_seconds_bucket{job="w", instance="a", start="cold", le="3"}', values: 0+100x130}
      - {series: 'wick_origin_start_seconds_count{job="w", instance="a", start="cold"}', values: 0+100x130}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[130m])', eval_time: 130m, exp_samples: []}

  - name: everything wrong
    interval: 1m
    input_series:
      - {series: 'wick_cluster_under_replicated_segments{job="w"}', values: 7x90}
      - {series: 'wick_hash_mismatches_total{job="w"}', values: 0x85 1x5}
      - {series: 'wick_disk_fault{job="w"}', values: 1x90}
      - {series: 'wick_archive_fault{job="w"}', values: 1x90}
      - {series: 'wick_backup_timestamp_seconds{job="w"}', values: 0x90}
      - {series: 'wick_backup_interval_seconds{job="w"}', values: 600x90}
      - {series: 'wick_disk_free_bytes{job="w"}', values: 1000-5x90}
      - {series: 'wick_cluster_room_seconds{job="w"}', values: 90000-60x90}
      - {series: 'wick_segments_failed_total{job="w"}', values: 0x85 1x5}
      - {series: 'wick_titles_without_encoder{job="w"}', values: 3x90}
      - {series: 'wick_copy_damaged_total{job="w"}', values: 0x85 1x5}
      - {series: 'wick_origin_start_seconds_bucket{job="w", start="cold", le="3"}', values: 0+99x90}
      - {series: 'wick_origin_start_seconds_count{job="w", start="cold"}', values: 0+100x90}
      - {series: 'wick_origin_start_seconds_bucket{job="w", start="warm", le="1.0"}', values: 0+99x90}
      - {series: 'wick_origin_start_seconds_count{job="w", start="warm"}', values: 0+100x90}
      - {series: 'wick_origin_refusals_total{job="w", reason="door"}', values: 0+1x90}
      - {series: 'wick_origin_refusals_total{job="w", reason="timeout"}', values: 0x88 1x2}
      - {series: 'wick_origin_unsaved_total{job="w"}', values: 0+9x90}
      - {series: 'wick_cluster_nodes{job="w"}', values: 3x90}
      - {series: 'wick_cluster_nodes_up{job="w"}', values: 2x90}
      - {series: 'wick_build_info{job="w", instance="a"}', values: 1x90}
      - {series: 'wick_ready{job="w", instance="a"}', values: 0x90}
      - {series: 'up{job="w", instance="a"}', values: 1x90}
      - {series: 'up{job="w", instance="b"}', values: 0x90}
      - {series: 'wick_has_coordinator{job="w"}', values: 0x90}
      - {series: 'wick_has_coordinator{job="all-dead"}', values: 1x10 stale}
      - {series: 'up{job="all-dead"}', values: 1x10 0x80}
      - {series: 'wick_raft_term{job="w"}', values: 0+1x90}
      - {series: 'wick_coordinator_busy_seconds_total{job="w"}', values: 0+50x90}
      - {series: 'wick_coordinator_lag_seconds{job="lags"}', values: 0.5x90}
      - {series: 'wick_readable_version{job="w"}', values: 2x90}
      - {series: 'wick_cluster_suspect_titles{job="w"}', values: 1x90}
      - {series: 'wick_cluster_version{job="w"}', values: 1x90}
      - {series: 'wick_stale_epoch_rejections_total{job="w"}', values: 0+1x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="WickSegmentsShortOfACopy"}', value: 1}
          - {labels: '{alertname="WickEncoderDisagrees"}', value: 1}
          - {labels: '{alertname="WickTitlesMayHaveWrongBytes"}', value: 1}
          - {labels: '{alertname="WickDiskFault"}', value: 1}
          - {labels: '{alertname="WickDiskFillsUp"}', value: 1}
          - {labels: '{alertname="WickArchiveFails"}', value: 1}
          - {labels: '{alertname="WickBackupIsOverdue"}', value: 1}
          - {labels: '{alertname="WickRoomRunsOut"}', value: 1}
          - {labels: '{alertname="WickSegmentsCannotBeMade"}', value: 1}
          - {labels: '{alertname="WickTitlesLackAnEncoder"}', value: 1}
          - {labels: '{alertname="WickDamagedCopies"}', value: 1}
          - {labels: '{alertname="WickColdStartsAreSlow"}', value: 1}
          - {labels: '{alertname="WickWarmStartsAreSlow"}', value: 1}
          - {labels: '{alertname="WickViewersAreTurnedAway"}', value: 1}
          - {labels: '{alertname="WickMajorityAtRisk"}', value: 1}
          - {labels: '{alertname="WickNodeIsNotReady"}', value: 2}
          - {labels: '{alertname="WickUpgradeIsUnfinished"}', value: 1}
          - {labels: '{alertname="WickHasNoCoordinator"}', value: 2}
          - {labels: '{alertname="WickCoordinatorKeepsChanging"}', value: 1}
          - {labels: '{alertname="WickCoordinatorIsOverloaded"}', value: 2}
          - {labels: '{alertname="WickDeposedCoordinatorKeepsAssigning"}', value: 1}
          - {labels: '{alertname="WickPlaybackIsRefused"}', value: 1}
          - {labels: '{alertname="WickSegmentsAreServedUnsaved"}', value: 1}

  - name: discovery lists no node any more
    interval: 1m
    input_series:
      - {series: 'wick_has_coordinator{job="wick", instance="n1"}', values: 1x5 stale}
      - {series: 'up{job="wick", instance="n1"}', values: 1x5 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="WickHasNoCoordinator"}', value: 1}

  - name: after a loss, one more would end the majority
    interval: 1m
    input_series:
      - {series: 'wick_cluster_nodes{job="one"}', values: 1x10}
      - {series: 'wick_cluster_nodes_up{job="one"}', values: 1x10}
      - {series: 'wick_cluster_nodes{job="four"}', values: 4x10}
      - {series: 'wick_cluster_nodes_up{job="four"}', values: 3x10}
      - {series: 'wick_cluster_nodes{job="five"}', values: 5x10}
      - {series: 'wick_cluster_nodes_up{job="five"}', values: 4x10}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="WickMajorityAtRisk", job="four"}', value: 1}

  - name: a client's mistake pages nobody
    interval: 1m
    input_series:
      - {series: 'wick_origin_refusals_total{job="wick", reason="bad_request"}', values: 0+1x10}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 10m
        exp_samples: []
