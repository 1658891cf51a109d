# Prometheus alert rules. They expect the nodes in the scrape job `homestate`.
groups:
  - name: homestate
    rules:
      - alert: HomestateNodeDown
        expr: up{job="homestate"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The node does not answer. Do not restart another node until it is back or its replicas are rebuilt."
      - alert: HomestateShardStalled
        expr: homestate_leaderless_replicas > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A replica knows no leader. If `cluster status` lists stalled shards, their households cannot commit."
      - alert: HomestateReplicaRecovering
        expr: homestate_recovering_replicas > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "A restarted node cannot reach enough voters to rule out an old disk. Bring its peers back, or see confirm-disk."
      - alert: HomestateReplicaDamaged
        expr: homestate_damaged_replicas > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A replica has corrupt or missing data and is being rebuilt. Check the disk."
      - alert: HomestateHouseholdDamaged
        expr: homestate_damaged_households > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No replica has supplied an intact copy of a damaged household. The node's log names it."
      - alert: HomestateClockWrong
        expr: homestate_clock_error_seconds > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Most clocks differ from cluster time. Correct them, or if they are right, run `cluster confirm-clock`."
      - alert: HomestateShardDegraded
        expr: homestate_degraded_shards > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A shard has had fewer than its full count of caught-up voters for 15 minutes."
      - alert: HomestateCommitsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(homestate_round_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 commit time is above 100 ms. Check disk syncs and the network between nodes."
      - alert: HomestateOverloaded
        expr: rate(homestate_overload_refusals_total[5m]) + rate(homestate_evicted_connections_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The node has refused or evicted sessions for 10 minutes. Add nodes."
      - alert: HomestateStorageErrors
        expr: increase(homestate_household_failures_total[5m]) > 0
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "Storage errors closed a household's sessions. The node's log names the cause."
      - alert: HomestateDiskBehind
        expr: homestate_storage_buffered_bytes > 100e6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Applied data is not reaching the disk. It is full or too slow."
      - alert: HomestateWebhooksDelayed
        expr: homestate_outbox_oldest_age_seconds > 600 and homestate_outbox_paused == 0
        labels: { severity: warning }
        annotations:
          summary: "A committed effect has waited for its webhook target for ten minutes."
      - alert: HomestateWebhookOutcomeUnknown
        expr: increase(homestate_outbox_outcomes_total{outcome="unknown"}[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A webhook may or may not have taken effect. Ask its target, and report the outcome."
      - alert: HomestateSettingsDiffer
        expr: homestate_different_settings == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The node's webhook targets differ from the cluster's, so it leads no shard. Correct its node.toml."
      - alert: HomestateDiskShort
        expr: homestate_disk_short == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Disk space or inodes are short, so large uploads wait or new households are refused. Add space or nodes."
      - alert: HomestateOutboxPaused
        expr: max(homestate_outbox_paused) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Webhooks have been paused for an hour."
      - alert: HomestateArchiveLagging
        expr: homestate_archive_lag_milliseconds > 5000
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The archive is behind, so service writes fail, and webhooks, grants and new devices wait. Repair its store, or move or stop it."
      - alert: HomestateShardUnarchived
        expr: homestate_unarchived_shards > 0 and homestate_archive_enabled == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A shard has no archive. Run `cluster backup` until it succeeds."
      - alert: HomestateBackupOverdue
        expr: homestate_backup_age_seconds > 3 * homestate_backup_interval_seconds
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "No scheduled backup has succeeded for three intervals. `cluster show-archive` has the cause."
      - alert: HomestateClusterReplaced
        expr: homestate_archive_fenced_shards > 0
        labels: { severity: critical }
        annotations:
          summary: "Another cluster was restored from this one's archive. Stop this one."
      - alert: HomestateRestoreUnfinished
        expr: homestate_restoring_shards > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "A shard serves nothing until its restore ends. If `cluster restore` was interrupted, run it again."
