# Alert rules for edkv. Give each cluster a scrape job of its own, with a name that begins "edkv".
# docs/operations/monitoring.md says what to do about each. Test with: promtool test rules deploy/alerts.test.yml
groups:
  - name: edkv
    rules:
      - alert: EdkvDataLossSuspected
        expr: max by (job, shard) (edkv_shard_data_loss_suspected) == 1
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} has stopped: half or more of its disks have lost data"

      - alert: EdkvShardNotServing
        expr: max by (job, shard) (edkv_shard_serving) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Nobody serves shard {{ $labels.shard }}"

      - alert: EdkvShardStopped
        expr: max by (job, shard) (edkv_shard_role * edkv_shard_serving) == 2
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} takes no writes until an operator states the cluster's role"

      - alert: EdkvStandbyLags
        expr: max by (job) (edkv_shard_standby_lag_seconds) > 30
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The standby is far behind, so the loss of its source's region would lose that much"

      # Raise the limit with archive.every.
      - alert: EdkvArchiveIsOld
        expr: max by (job) (edkv_archive_age_seconds) > 60
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The archive has no recent moment, so a restore would lose that much"

      # A node that waits to join reports only edkv_ready.
      - alert: EdkvNoMemberRuns
        expr: count by (job) (edkv_ready) unless count by (job) (edkv_cluster_version)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Every running node of {{ $labels.job }} waits to join a cluster, so no shard serves"

      - alert: EdkvNodeDown
        # Quiet once repair has rebuilt every node that is down.
        expr: >
          up{job=~"edkv.*"} == 0 unless on (job) (
            max by (job) (edkv_repair_dead_nodes) >= count by (job) (up == 0)
            and max by (job) (edkv_repair_replicas_left) == 0
          )
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: EdkvRepairBlocked
        expr: max by (job) (edkv_repair_blocked_nodes) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Repair cannot rebuild the replicas of {{ $value }} silent nodes"

      - alert: EdkvDiskFull
        expr: avg_over_time(edkv_disk_full[2m]) > 0.5
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, so its replicas fall behind or take only deletes"

      - alert: EdkvBackpressure
        expr: sum by (job, shard) (rate(edkv_shard_backpressure_total[2m])) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "Writes to shard {{ $labels.shard }} keep meeting a full window"

      # Each node by itself, since one slow node hides in a large cluster's share. A few puts a second prove nothing.
      - alert: EdkvPutsSlow
        expr: >
          sum by (job, instance) (rate(edkv_command_latency_seconds_bucket{kind="put", le="0.001"}[5m]))
          / (sum by (job, instance) (rate(edkv_command_latency_seconds_count{kind="put"}[5m])) > 10) < 0.99
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "More than 1% of the puts on {{ $labels.instance }} take over 1 ms"

      - alert: EdkvDurableWritesSlow
        expr: >
          sum by (job) (rate(edkv_command_latency_seconds_bucket{kind="durable", command!="ed.sync", le="0.02"}[5m]))
          / sum by (job) (rate(edkv_command_latency_seconds_count{kind="durable", command!="ed.sync"}[5m])) < 0.99
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "More than 1% of durable writes take over 20 ms"

      - alert: EdkvSyncsSlow
        expr: >
          sum by (job) (rate(edkv_sync_wait_seconds_bucket{le="0.02"}[5m]))
          / sum by (job) (rate(edkv_sync_wait_seconds_count[5m])) < 0.99
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "More than 1% of syncs wait for over 20 ms"

      # Each replica counts the same cuts, and one that is rebuilt counts them again from zero. So take the highest
      # count first, and only then look for a rise. A new shard or a new Prometheus has no count from ten minutes ago, so
      # its first count stands in.
      - alert: EdkvCut
        expr: >
          max by (job, shard) (edkv_shard_cuts_total) > (
            max by (job, shard) (edkv_shard_cuts_total offset 10m)
            or max by (job, shard) (min_over_time(edkv_shard_cuts_total[10m]))
          )
        labels: { severity: ticket }
        annotations:
          summary: "An epoch of shard {{ $labels.shard }} ended cut, so puts may have been lost"

      - alert: EdkvClockSkew
        expr: abs(edkv_clock_skew_seconds) > 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from the other replicas' by {{ $value }} s"

      - alert: EdkvClockJumped
        expr: edkv_clock_step_seconds > 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The wall clock of {{ $labels.instance }} has jumped {{ $value }} s ahead"

      - alert: EdkvNodeAside
        expr: max_over_time(edkv_aside[2m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is sick ({{ $labels.cause }}), and other nodes lead its shards"

      - alert: EdkvUsersReturned
        expr: edkv_returned_user_lists > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} knew other users than a recovery went on with, so a revocation may be undone"

      - alert: EdkvNodeRepaired
        expr: max by (job) (edkv_repair_dead_nodes) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Repair has taken {{ $value }} nodes for dead, and their zones carry on without them"

      - alert: EdkvNodeNotReady
        expr: edkv_ready == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not ready, so its shards cannot spare another node"

      - alert: EdkvLeadersAwayFromHome
        expr: sum by (job) (edkv_shard_away_from_home) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} shards are led away from home, so their puts cross zones"

      - alert: EdkvWindowFilling
        expr: max by (job, shard) (avg_over_time(edkv_shard_window_fill_ratio[2m])) > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The window of shard {{ $labels.shard }} is more than half full"

      - alert: EdkvFollowerLagging
        expr: max by (job, follower) (edkv_shard_follower_lag_entries) > 10000
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Node {{ $labels.follower }} is far behind a leader"

      - alert: EdkvFlushesSlow
        expr: histogram_quantile(0.99, rate(edkv_flush_seconds_bucket[5m])) > 0.012
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is too slow for syncs of 20 ms"

      # The log aims at the larger of 64 MiB and twice the checkpoints.
      - alert: EdkvLogOutgrowsCheckpoints
        expr: edkv_log_bytes > 3 * clamp_min(2 * edkv_checkpoint_bytes, 64 * 1024 * 1024)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Checkpoints on {{ $labels.instance }} do not keep up with its log"

      - alert: EdkvDiskNearlyFull
        expr: edkv_disk_growth_bytes < 0.25 * edkv_memory_bytes or edkv_disk_free_bytes < 0.05 * edkv_disk_total_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} will soon refuse writes for want of disk"

      - alert: EdkvMemoryNearlyFull
        expr: edkv_memory_bytes > 0.85 * edkv_max_key_memory_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} will soon refuse writes for want of memory"

      - alert: EdkvClientsDropped
        expr: increase(edkv_clients_dropped_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has closed connections for want of memory"

      - alert: EdkvMemoryOverBudget
        expr: edkv_resident_memory_bytes > 1.1 * edkv_max_memory_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds more memory than max_memory"

      - alert: EdkvCertificateExpiring
        expr: edkv_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.port }} certificate of {{ $labels.instance }} has less than 14 days left"

      - alert: EdkvCertificateNotReloaded
        expr: edkv_certificate_reload_failed == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use the new files of its {{ $labels.port }} certificate"
