# Prometheus alert rules for wick: one group a promise. Scrape each cluster's nodes as one job.
# docs/cluster/monitoring.md says what to do about each.
groups:
  - name: wick-saved-segments-never-change
    rules:
      - alert: WickSegmentsShortOfACopy
        expr: max by (job) (wick_cluster_under_replicated_segments) > 0
        for: 15m
        labels: {severity: page, promise: P1}
        annotations:
          summary: "{{ $value }} saved segments lack a second live copy."
      - alert: WickEncoderDisagrees
        expr: sum by (job) (increase(wick_hash_mismatches_total[10m])) > 0
        labels: {severity: page, promise: P1}
        annotations:
          summary: "An encode gave other bytes than the recorded ones, and was not served."
      - alert: WickTitlesMayHaveWrongBytes
        expr: max by (job) (wick_cluster_suspect_titles) > 0
        labels: {severity: ticket, promise: P1}
        annotations:
          summary: "A machine that made wrong bytes worked on {{ $value }} titles."
      - alert: WickDiskFault
        expr: wick_disk_fault == 1
        for: 2m
        labels: {severity: ticket, promise: P1}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, stalled or failing."
      - alert: WickDiskFillsUp
        expr: predict_linear(wick_disk_free_bytes[1h], 24 * 3600) < 0 unless wick_archive_writable == 1
        for: 1h
        labels: {severity: ticket, promise: P1}
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within a day."
      - alert: WickArchiveFails
        expr: max by (job) (wick_archive_fault) == 1
        for: 5m
        labels: {severity: page, promise: P1}
        annotations:
          summary: "A node can't use the archive, so its disk fills and evicted segments are encoded again."
      - alert: WickBackupIsOverdue
        expr: time() - max by (job) (wick_backup_timestamp_seconds) > (max by (job) (wick_backup_interval_seconds) > 0)
        for: 1h
        labels: {severity: ticket, promise: P1}
        annotations:
          summary: "The scheduled backup is an hour late."
      - alert: WickRoomRunsOut
        expr: min by (job) (wick_cluster_room_seconds) < 3 * 24 * 3600
        for: 15m
        labels: {severity: page, promise: P1}
        annotations:
          summary: "At the viewers' pace, the cluster has room for new segments for {{ $value | humanizeDuration }}."

  - name: wick-listed-segments-arrive-whole
    rules:
      - alert: WickSegmentsCannotBeMade
        expr: sum by (job) (increase(wick_segments_failed_total[10m])) > 0
        labels: {severity: page, promise: P2}
        annotations:
          summary: "Segments that playlists list keep failing to encode."
      - alert: WickTitlesLackAnEncoder
        expr: max by (job) (wick_titles_without_encoder) > 0
        for: 2m
        labels: {severity: page, promise: P2}
        annotations:
          summary: "No node that is up has the encoder that {{ $value }} titles need."
      - alert: WickDamagedCopies
        expr: increase(wick_copy_damaged_total[1h]) > 0
        labels: {severity: ticket, promise: P2}
        annotations:
          summary: "{{ $labels.instance }} found copies missing or corrupt, and did not serve them."

  - name: wick-starts-are-quick
    rules:
      - alert: WickColdStartsAreSlow
        expr: |
          sum by (job) (rate(wick_origin_start_seconds_bucket{start="cold", le=~"3(\\.0)?"}[5m]))
            / sum by (job) (rate(wick_origin_start_seconds_count{start="cold"}[5m])) < 0.999
        for: 2m
        labels: {severity: page, promise: P3}
        annotations:
          summary: "More than 0.1% of cold starts take over 3 s."
      - alert: WickWarmStartsAreSlow
        expr: |
          sum by (job) (rate(wick_origin_start_seconds_bucket{start="warm", le=~"1(\\.0)?"}[5m]))
            / sum by (job) (rate(wick_origin_start_seconds_count{start="warm"}[5m])) < 0.999
        for: 2m
        labels: {severity: page, promise: P3}
        annotations:
          summary: "More than 0.1% of warm starts take over 1 s."
      - alert: WickViewersAreTurnedAway
        expr: sum by (job) (increase(wick_origin_refusals_total{reason="door"}[5m])) > 0
        labels: {severity: page, promise: P3}
        annotations:
          summary: "Viewers need every slot, and new viewers of cold titles are refused."
      - alert: WickMajorityAtRisk
        # Three of four is the only larger share at which a node is down, and one more loss ends the majority.
        expr: |
          max by (job) (wick_cluster_nodes_up) / max by (job) (wick_cluster_nodes) < 0.7
            or (max by (job) (wick_cluster_nodes_up) / max by (job) (wick_cluster_nodes) < 1
              and max by (job) (wick_cluster_nodes) == 4)
        for: 2m
        labels: {severity: page, promise: P3}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the nodes are up."
      - alert: WickNodeIsNotReady
        expr: wick_ready == 0 or (up == 0 and on (job) wick_build_info)
        for: 5m
        labels: {severity: ticket, promise: P3}
        annotations:
          summary: "{{ $labels.instance }} is down, cut off or still catching up."
      - alert: WickUpgradeIsUnfinished
        expr: max by (job) (wick_readable_version) > max by (job) (wick_cluster_version)
        for: 1h
        labels: {severity: ticket, promise: P3}
        annotations:
          summary: "Some nodes still run an older wick, so the cluster's version can't rise."

  - name: wick-a-coordinator-dispatches
    rules:
      - alert: WickHasNoCoordinator
        # The second half holds when a job that had wick nodes within the last day has none that answers.
        expr: |
          max by (job) (wick_has_coordinator) == 0
            or (0 * max by (job) (last_over_time(wick_has_coordinator[1d])) unless max by (job) (up) == 1)
        for: 30s
        labels: {severity: page, promise: P4}
        annotations:
          summary: "No node hears from a coordinator, so cold requests are refused."
      - alert: WickCoordinatorKeepsChanging
        expr: max by (job) (changes(wick_raft_term[15m])) > 4
        labels: {severity: ticket, promise: P4}
        annotations:
          summary: "{{ $value }} elections in 15 minutes."
      - alert: WickCoordinatorIsOverloaded
        expr: max by (job) (rate(wick_coordinator_busy_seconds_total[2m])) > 0.7 or max by (job) (avg_over_time(wick_coordinator_lag_seconds[2m])) > 0.25
        for: 1m
        labels: {severity: page, promise: P3}
        annotations:
          summary: "The coordinator can hardly keep up. Once it can't, it refuses new viewers of cold titles."
      - alert: WickDeposedCoordinatorKeepsAssigning
        expr: sum by (job) (rate(wick_stale_epoch_rejections_total[2m])) > 0
        for: 5m
        labels: {severity: ticket, promise: P4}
        annotations:
          summary: "Orders from a deposed epoch keep arriving, and are rejected."

  - name: wick-playback-is-never-dropped
    rules:
      - alert: WickPlaybackIsRefused
        # Every reason but a client's own mistake, a still that gave way, and those of a full cluster and a slow encode, which have other alerts.
        expr: sum by (job, reason) (increase(wick_origin_refusals_total{reason!~"not_found|forbidden|bad_method|bad_request|stills_busy|door|encoding"}[5m])) > 0
        labels: {severity: page, promise: P5}
        annotations:
          summary: "Viewers' requests are refused or fail: {{ $labels.reason }}. wick status names the titles and nodes."
      - alert: WickSegmentsAreServedUnsaved
        expr: sum by (job) (rate(wick_origin_unsaved_total[2m])) > 0
        for: 3m
        labels: {severity: page, promise: P5}
        annotations:
          summary: "Viewers keep getting segments that are not saved, which no CDN can cache. The disks are full, or commits are late."
