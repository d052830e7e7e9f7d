# Each alert stays quiet at first, and then fires. There is one sample a minute.
rule_files: [alerts.yml]

tests:
  - name: one replica that suspects a loss is enough
    interval: 1m
    input_series:
      - { series: 'edkv_shard_data_loss_suspected{job="edkv", instance="a0", shard="3"}', values: 0x4 1x15 }
      - { series: 'edkv_shard_data_loss_suspected{job="edkv", instance="b0", shard="3"}', values: 0x20 }
    alert_rule_test:
      - { alertname: EdkvDataLossSuspected, eval_time: 4m }
      - alertname: EdkvDataLossSuspected
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: edkv, shard: "3", severity: page }
            exp_annotations: { summary: "Shard 3 has stopped: half or more of its disks have lost data" }

  - name: a failover is no outage
    interval: 1m
    input_series:
      - { series: 'edkv_shard_serving{job="edkv", instance="a0", shard="3"}', values: 1x2 0x17 }
      - { series: 'edkv_shard_serving{job="edkv", instance="b0", shard="3"}', values: 0x2 1x6 0x10 }
    alert_rule_test:
      - { alertname: EdkvShardNotServing, eval_time: 9m }
      - alertname: EdkvShardNotServing
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: edkv, shard: "3", severity: page }
            exp_annotations: { summary: "Nobody serves shard 3" }

  - name: a standby is not stopped, and only the leader's role counts
    interval: 1m
    input_series:
      - { series: 'edkv_shard_serving{job="edkv", instance="a0", shard="3"}', values: 1x20 }
      - { series: 'edkv_shard_role{job="edkv", instance="a0", shard="3"}', values: 1x9 2x10 }
      - { series: 'edkv_shard_serving{job="edkv", instance="b0", shard="3"}', values: 0x20 }
      - { series: 'edkv_shard_role{job="edkv", instance="b0", shard="3"}', values: 2x20 }
    alert_rule_test:
      - { alertname: EdkvShardStopped, eval_time: 9m }
      - alertname: EdkvShardStopped
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: edkv, shard: "3", severity: page }
            exp_annotations: { summary: "Shard 3 takes no writes until an operator states the cluster's role" }

  - name: a standby may lag for a moment, and not for minutes
    interval: 1m
    input_series:
      - { series: 'edkv_shard_standby_lag_seconds{job="edkv", instance="a0", shard="3"}', values: 0.06 45 0.06x7 60+60x10 }
      - { series: 'edkv_shard_standby_lag_seconds{job="edkv", instance="b0", shard="3"}', values: 0x20 }
    alert_rule_test:
      - { alertname: EdkvStandbyLags, eval_time: 3m }
      - alertname: EdkvStandbyLags
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: edkv, severity: page }
            exp_annotations: { summary: "The standby is far behind, so the loss of its source's region would lose that much" }

  - name: the archive may miss a few moments, and not many
    interval: 1m
    input_series:
      - { series: 'edkv_archive_age_seconds{job="edkv", instance="a0"}', values: 5 65 125 5x6 65+60x10 }
      - { series: 'edkv_archive_age_seconds{job="edkv", instance="b0"}', values: 0x20 }
    alert_rule_test:
      - { alertname: EdkvArchiveIsOld, eval_time: 8m }
      - alertname: EdkvArchiveIsOld
        eval_time: 17m
        exp_alerts:
          - exp_labels: { job: edkv, severity: page }
            exp_annotations: { summary: "The archive has no recent moment, so a restore would lose that much" }

  - name: one node that waits to join is no outage, but all are
    interval: 1m
    input_series:
      - { series: 'edkv_ready{job="edkv", instance="a0"}', values: 0x20 }
      - { series: 'edkv_ready{job="edkv", instance="b0"}', values: 1x4 0x15 }
      - { series: 'edkv_cluster_version{job="edkv", instance="b0"}', values: 2x4 stale }
    alert_rule_test:
      - { alertname: EdkvNoMemberRuns, eval_time: 4m }
      - alertname: EdkvNoMemberRuns
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: edkv, severity: page }
            exp_annotations: { summary: "Every running node of edkv waits to join a cluster, so no shard serves" }

  - name: a restart is not reported
    interval: 1m
    input_series:
      - { series: 'up{job="edkv", instance="a0"}', values: 1 0 1 1 0x15 }
    alert_rule_test:
      - { alertname: EdkvNodeDown, eval_time: 5m }
      - alertname: EdkvNodeDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: page }
            exp_annotations: { summary: "a0 does not answer" }

  - name: a disk that is full for a moment is not reported
    interval: 1m
    input_series:
      - { series: 'edkv_disk_full{job="edkv", instance="a0"}', values: 0x3 1 0x4 1x10 }
    alert_rule_test:
      - { alertname: EdkvDiskFull, eval_time: 4m }
      - alertname: EdkvDiskFull
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: page }
            exp_annotations: { summary: "The disk of a0 is full, so its replicas fall behind or take only deletes" }

  - name: the data near their limit on one node, and another program fills the disk of another
    interval: 1m
    input_series:
      - { series: 'edkv_memory_bytes{job="edkv", instance="a0"}', values: 1000x20 }
      - { series: 'edkv_disk_growth_bytes{job="edkv", instance="a0"}', values: 300x9 200x10 }
      - { series: 'edkv_disk_total_bytes{job="edkv", instance="b0"}', values: 1000x20 }
      - { series: 'edkv_disk_free_bytes{job="edkv", instance="b0"}', values: 60x9 40x10 }
    alert_rule_test:
      - { alertname: EdkvDiskNearlyFull, eval_time: 12m }
      - alertname: EdkvDiskNearlyFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "a0 will soon refuse writes for want of disk" }
          - exp_labels: { job: edkv, instance: b0, severity: ticket }
            exp_annotations: { summary: "b0 will soon refuse writes for want of disk" }

  - name: one burst is not reported
    interval: 1m
    input_series:
      - { series: 'edkv_shard_backpressure_total{job="edkv", instance="a0", shard="3"}', values: 0 0 50x8 60+10x10 }
    alert_rule_test:
      - { alertname: EdkvBackpressure, eval_time: 5m }
      - alertname: EdkvBackpressure
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: edkv, shard: "3", severity: page }
            exp_annotations: { summary: "Writes to shard 3 keep meeting a full window" }

  - name: slow puts count on a busy node, and durable writes have their own budget
    interval: 1m
    input_series:
      - { series: 'edkv_command_latency_seconds_count{job="edkv", instance="a0", command="set", kind="put"}', values: 0+1000x40 }
      - { series: 'edkv_command_latency_seconds_bucket{job="edkv", instance="a0", command="set", kind="put", le="0.001"}', values: 0+995x15 15825+900x24 }
      - { series: 'edkv_command_latency_seconds_count{job="edkv", instance="b0", command="set", kind="put"}', values: 0+60x40 }
      - { series: 'edkv_command_latency_seconds_bucket{job="edkv", instance="b0", command="set", kind="put", le="0.001"}', values: 0x40 }
      - { series: 'edkv_command_latency_seconds_count{job="edkv", instance="a0", command="set", kind="durable"}', values: 0+1000x40 }
      - { series: 'edkv_command_latency_seconds_bucket{job="edkv", instance="a0", command="set", kind="durable", le="0.001"}', values: 0x40 }
      - { series: 'edkv_command_latency_seconds_bucket{job="edkv", instance="a0", command="set", kind="durable", le="0.02"}', values: 0+995x15 15825+900x24 }
    alert_rule_test:
      - { alertname: EdkvPutsSlow, eval_time: 15m }
      - { alertname: EdkvDurableWritesSlow, eval_time: 15m }
      - alertname: EdkvPutsSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "More than 1% of the puts on a0 take over 1 ms" }
      - alertname: EdkvDurableWritesSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: { job: edkv, severity: ticket }
            exp_annotations: { summary: "More than 1% of durable writes take over 20 ms" }

  - name: half a percent of slow syncs is fine, and ten are not
    interval: 1m
    input_series:
      - { series: 'edkv_sync_wait_seconds_count{job="edkv", instance="a0"}', values: 0+1000x30 }
      - { series: 'edkv_sync_wait_seconds_bucket{job="edkv", instance="a0", le="0.02"}', values: 0+995x10 10850+900x19 }
    alert_rule_test:
      - { alertname: EdkvSyncsSlow, eval_time: 10m }
      - alertname: EdkvSyncsSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: edkv, severity: page }
            exp_annotations: { summary: "More than 1% of syncs wait for over 20 ms" }

  - name: a rebuilt replica that learns of old cuts is not a new cut
    interval: 1m
    input_series:
      - { series: 'edkv_shard_cuts_total{job="edkv", instance="a0", shard="3"}', values: 2x14 3x5 }
      - { series: 'edkv_shard_cuts_total{job="edkv", instance="b0", shard="3"}', values: 2x10 0 2x8 }
    alert_rule_test:
      - { alertname: EdkvCut, eval_time: 14m }
      - alertname: EdkvCut
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: edkv, shard: "3", severity: ticket }
            exp_annotations: { summary: "An epoch of shard 3 ended cut, so puts may have been lost" }

  - name: a cut counts at once in a series that is under ten minutes old, and an older cut does not
    interval: 1m
    input_series:
      - { series: 'edkv_shard_cuts_total{job="edkv", instance="a0", shard="3"}', values: 2x3 3x20 }
      - { series: 'edkv_shard_cuts_total{job="edkv", instance="b0", shard="3"}', values: 0 2x2 3x20 }
    alert_rule_test:
      - { alertname: EdkvCut, eval_time: 3m }
      - alertname: EdkvCut
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: edkv, shard: "3", severity: ticket }
            exp_annotations: { summary: "An epoch of shard 3 ended cut, so puts may have been lost" }
      - { alertname: EdkvCut, eval_time: 15m }

  - name: a node is given time to catch up
    interval: 1m
    input_series:
      - { series: 'edkv_ready{job="edkv", instance="a0"}', values: 0x20 }
    alert_rule_test:
      - { alertname: EdkvNodeNotReady, eval_time: 9m }
      - alertname: EdkvNodeNotReady
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "a0 is not ready, so its shards cannot spare another node" }

  - name: leaders are given time to go home
    interval: 1m
    input_series:
      - { series: 'edkv_shard_away_from_home{job="edkv", instance="b0", shard="3"}', values: 1x20 }
      - { series: 'edkv_shard_away_from_home{job="edkv", instance="c0", shard="4"}', values: 1x20 }
    alert_rule_test:
      - { alertname: EdkvLeadersAwayFromHome, eval_time: 4m }
      - alertname: EdkvLeadersAwayFromHome
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: edkv, severity: ticket }
            exp_annotations: { summary: "2 shards are led away from home, so their puts cross zones" }

  - name: a window that is a tenth full is normal
    interval: 1m
    input_series:
      - { series: 'edkv_shard_window_fill_ratio{job="edkv", instance="a0", shard="3"}', values: 0.1x9 0.8x10 }
    alert_rule_test:
      - { alertname: EdkvWindowFilling, eval_time: 9m }
      - alertname: EdkvWindowFilling
        eval_time: 19m
        exp_alerts:
          - exp_labels: { job: edkv, shard: "3", severity: ticket }
            exp_annotations: { summary: "The window of shard 3 is more than half full" }

  - name: a follower may be a little behind
    interval: 1m
    input_series:
      - { series: 'edkv_shard_follower_lag_entries{job="edkv", instance="a0", shard="3", follower="c0"}', values: 40x9 50000x10 }
    alert_rule_test:
      - { alertname: EdkvFollowerLagging, eval_time: 9m }
      - alertname: EdkvFollowerLagging
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: edkv, follower: c0, severity: ticket }
            exp_annotations: { summary: "Node c0 is far behind a leader" }

  - name: a disk that turns slow
    interval: 1m
    input_series:
      - { series: 'edkv_flush_seconds_bucket{job="edkv", instance="a0", le="0.012"}', values: 0+100x14 1450+50x20 }
      - { series: 'edkv_flush_seconds_bucket{job="edkv", instance="a0", le="0.05"}', values: 0+100x35 }
      - { series: 'edkv_flush_seconds_bucket{job="edkv", instance="a0", le="+Inf"}', values: 0+100x35 }
    alert_rule_test:
      - { alertname: EdkvFlushesSlow, eval_time: 14m }
      - alertname: EdkvFlushesSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "The disk of a0 is too slow for syncs of 20 ms" }

  - name: a log of 100 MB beside tiny checkpoints is normal
    interval: 1m
    input_series:
      - { series: 'edkv_log_bytes{job="edkv", instance="a0"}', values: 100000000x14 900000000x15 }
      - { series: 'edkv_checkpoint_bytes{job="edkv", instance="a0"}', values: 1000x30 }
    alert_rule_test:
      - { alertname: EdkvLogOutgrowsCheckpoints, eval_time: 14m }
      - alertname: EdkvLogOutgrowsCheckpoints
        eval_time: 26m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "Checkpoints on a0 do not keep up with its log" }

  - name: a clock that is behind is as wrong as one that is ahead
    interval: 1m
    input_series:
      - { series: 'edkv_clock_skew_seconds{job="edkv", instance="a0"}', values: 0x4 -7200x10 }
      - { series: 'edkv_clock_skew_seconds{job="edkv", instance="b0"}', values: 0.2x15 }
      - { series: 'edkv_clock_step_seconds{job="edkv", instance="a0"}', values: 7200x15 }
    alert_rule_test:
      - { alertname: EdkvClockJumped, eval_time: 1m }
      - alertname: EdkvClockJumped
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "The wall clock of a0 has jumped 7200 s ahead" }
      - { alertname: EdkvClockSkew, eval_time: 4m }
      - alertname: EdkvClockSkew
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "The wall clock of a0 differs from the other replicas' by 7200 s" }

  - name: a node that stays aside, and one that is soon back
    interval: 1m
    input_series:
      - { series: 'edkv_aside{job="edkv", instance="a0", cause="loss"}', values: 1x10 }
      - { series: 'edkv_aside{job="edkv", instance="b0", cause="delay"}', values: 1 stale }
    alert_rule_test:
      - alertname: EdkvNodeAside
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, cause: loss, severity: ticket }
            exp_annotations: { summary: "a0 is sick (loss), and other nodes lead its shards" }

  - name: a returning node's users, until they are acknowledged
    interval: 1m
    input_series:
      - { series: 'edkv_returned_user_lists{job="edkv", instance="c0"}', values: 0x1 1x4 0x4 }
    alert_rule_test:
      - alertname: EdkvUsersReturned
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: edkv, instance: c0, severity: ticket }
            exp_annotations: { summary: "c0 knew other users than a recovery went on with, so a revocation may be undone" }
      - { alertname: EdkvUsersReturned, eval_time: 9m }

  - name: a process that stays over its budget, and one that drops a client
    interval: 1m
    input_series:
      - { series: 'edkv_resident_memory_bytes{job="edkv", instance="a0"}', values: 90 130 90x4 130x10 }
      - { series: 'edkv_max_memory_bytes{job="edkv", instance="a0"}', values: 100x20 }
      - { series: 'edkv_clients_dropped_total{job="edkv", instance="a0"}', values: 3x9 4x10 }
    alert_rule_test:
      - { alertname: EdkvMemoryOverBudget, eval_time: 8m }
      - { alertname: EdkvClientsDropped, eval_time: 8m }
      - alertname: EdkvMemoryOverBudget
        eval_time: 14m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "a0 holds more memory than max_memory" }
      - alertname: EdkvClientsDropped
        eval_time: 14m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "a0 has closed connections for want of memory" }

  - name: keys are nearly full by their own share
    interval: 1m
    input_series:
      - { series: 'edkv_memory_bytes{job="edkv", instance="a0"}', values: 50x9 90x10 }
      - { series: 'edkv_max_key_memory_bytes{job="edkv", instance="a0"}', values: 100x20 }
      - { series: 'edkv_memory_bytes{job="edkv", instance="b0"}', values: 90x20 }
      - { series: 'edkv_max_key_memory_bytes{job="edkv", instance="b0"}', values: 200x20 }
    alert_rule_test:
      - { alertname: EdkvMemoryNearlyFull, eval_time: 9m }
      - alertname: EdkvMemoryNearlyFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: ticket }
            exp_annotations: { summary: "a0 will soon refuse writes for want of memory" }

  - name: a repair that waits for a moment is not reported, and the meta group may change its leader meanwhile
    interval: 1m
    input_series:
      - { series: 'edkv_repair_blocked_nodes{job="edkv", instance="a0"}', values: 0 1 1 0 0 2x2 0x12 }
      - { series: 'edkv_repair_blocked_nodes{job="edkv", instance="b0"}', values: 0x7 2x12 }
    alert_rule_test:
      - { alertname: EdkvRepairBlocked, eval_time: 9m }
      - alertname: EdkvRepairBlocked
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: edkv, severity: page }
            exp_annotations: { summary: "Repair cannot rebuild the replicas of 2 silent nodes" }

  - name: a node that has been repaired pages nobody, until a second is down
    interval: 1m
    input_series:
      - { series: 'up{job="edkv", instance="a0"}', values: 1 0x20 }
      - { series: 'up{job="edkv", instance="a1"}', values: 1x14 0x6 }
      - { series: 'edkv_repair_dead_nodes{job="edkv", instance="b0"}', values: 0 0 1x19 }
      - { series: 'edkv_repair_replicas_left{job="edkv", instance="b0"}', values: 0 4 0x19 }
    alert_rule_test:
      - { alertname: EdkvNodeDown, eval_time: 14m }
      - { alertname: EdkvNodeRepaired, eval_time: 11m }
      - alertname: EdkvNodeRepaired
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: edkv, severity: ticket }
            exp_annotations: { summary: "Repair has taken 1 nodes for dead, and their zones carry on without them" }
      - alertname: EdkvNodeDown
        eval_time: 18m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, severity: page }
            exp_annotations: { summary: "a0 does not answer" }
          - exp_labels: { job: edkv, instance: a1, severity: page }
            exp_annotations: { summary: "a1 does not answer" }

  - name: a certificate nears its end, and its replacement is bad
    interval: 1m
    input_series:
      # Fourteen days and ten minutes after the test begins.
      - { series: 'edkv_certificate_expiry_timestamp_seconds{job="edkv", instance="a0", port="peer"}', values: 1210200x20 }
      - { series: 'edkv_certificate_reload_failed{job="edkv", instance="a0", port="peer"}', values: 0 1 0 1x17 }
    alert_rule_test:
      - { alertname: EdkvCertificateExpiring, eval_time: 9m }
      - { alertname: EdkvCertificateNotReloaded, eval_time: 7m }
      - alertname: EdkvCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, port: peer, severity: ticket }
            exp_annotations: { summary: "The peer certificate of a0 has less than 14 days left" }
      - alertname: EdkvCertificateNotReloaded
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: edkv, instance: a0, port: peer, severity: ticket }
            exp_annotations: { summary: "a0 cannot use the new files of its peer certificate" }
