# Run by scripts/test-alerts. A check without `exp_alerts` expects no alert.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 15s
tests:
  - name: every node is down
    interval: 1m
    input_series:
      - series: 'up{job="vatwork", instance="a"}'
        values: 1x4 0x9
      - series: 'up{job="vatwork", instance="b"}'
        values: 1x7 0x6
    alert_rule_test:
      - eval_time: 7m
        alertname: VatworkClusterDown
      - eval_time: 9m
        alertname: VatworkClusterDown
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork }
            exp_annotations:
              summary: "No node answers."

  - name: a node is down or not ready
    interval: 1m
    input_series:
      - series: 'up{job="vatwork", instance="a"}'
        values: 1x4 0x9
      - series: 'vatwork_node_is_ready{job="vatwork", instance="b"}'
        values: 1 0 1x2 0x9
    alert_rule_test:
      - eval_time: 2m
        alertname: VatworkNodeNotReady
      - eval_time: 7m
        alertname: VatworkNodeNotReady
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: a }
            exp_annotations:
              summary: "a is down or recovering. Another fault may stop a shard."
          - exp_labels: { severity: warning, job: vatwork, instance: b }
            exp_annotations:
              summary: "b is down or recovering. Another fault may stop a shard."

  - name: a shard fails over and then loses its majority
    interval: 1m
    input_series:
      - series: 'vatwork_replica_is_leader{job="vatwork", instance="a", shard="1"}'
        values: 1 1 stale
      - series: 'vatwork_replica_is_leader{job="vatwork", instance="b", shard="1"}'
        values: 0 0 1 1 1 0x9
    alert_rule_test:
      - eval_time: 4m
        alertname: VatworkShardHasNoLeader
      - eval_time: 6m
        alertname: VatworkShardHasNoLeader
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork, shard: 1 }
            exp_annotations:
              summary: "Shard 1 does not serve. Run `vatwork cluster status`."

  - name: every replica of a shard is down
    interval: 1m
    input_series:
      - series: 'up{job="vatwork", instance="b"}'
        values: 1x90
      - series: 'vatwork_node_shard_count{job="vatwork", instance="b"}'
        values: 2x90
      - series: 'vatwork_replica_is_leader{job="vatwork", instance="a", shard="1"}'
        values: 1x4 stale
      - series: 'vatwork_replica_is_leader{job="vatwork", instance="b", shard="0"}'
        values: 1x90
    alert_rule_test:
      - eval_time: 4m
        alertname: VatworkShardHasNoLeader
      - eval_time: 4m
        alertname: VatworkShardsMissing
      - eval_time: 6m
        alertname: VatworkShardHasNoLeader
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork, shard: 1 }
            exp_annotations:
              summary: "Shard 1 does not serve. Run `vatwork cluster status`."
      - eval_time: 90m
        alertname: VatworkShardsMissing
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork }
            exp_annotations:
              summary: "Every replica of 1 shards is down. Run `vatwork cluster status`."

  - name: only a node without replicas is up
    interval: 1m
    input_series:
      - series: 'up{job="vatwork", instance="b"}'
        values: 1x9
      - series: 'vatwork_node_shard_count{job="vatwork", instance="b"}'
        values: 3x9
    alert_rule_test:
      - eval_time: 1m
        alertname: VatworkShardsMissing
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork }
            exp_annotations:
              summary: "Every replica of 3 shards is down. Run `vatwork cluster status`."

  - name: a leader's commits stall, and a follower's thread
    interval: 1m
    input_series:
      - series: 'vatwork_replica_is_leader{job="vatwork", instance="a", shard="1"}'
        values: 1x9
      - series: 'vatwork_replica_is_leader{job="vatwork", instance="b", shard="1"}'
        values: 0x9
      - series: 'vatwork_replica_stall_age_ms{job="vatwork", instance="a", shard="1", queue="commits"}'
        values: _ _ 6000+60000x2 stale
      - series: 'vatwork_replica_stall_age_ms{job="vatwork", instance="b", shard="1", queue="thread"}'
        values: 6000+60000x9
    alert_rule_test:
      - eval_time: 3m
        alertname: VatworkShardStalled
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork, instance: a, shard: 1, queue: commits }
            exp_annotations:
              summary: "The commits queue of shard 1 on a does not advance."
      - eval_time: 5m
        alertname: VatworkShardStalled
      - eval_time: 3m
        alertname: VatworkChannelStalled

  - name: stalled channels to one shard raise one alert
    interval: 1m
    input_series:
      - series: 'vatwork_replica_is_leader{job="vatwork", instance="a", shard="1"}'
        values: 1x9
      - series: 'vatwork_replica_stall_age_ms{job="vatwork", instance="a", shard="1", queue="channel", destination="3"}'
        values: 6000+60000x9
      - series: 'vatwork_replica_stall_age_ms{job="vatwork", instance="b", shard="2", queue="channel", destination="3"}'
        values: 6000+60000x9
    alert_rule_test:
      - eval_time: 1m
        alertname: VatworkChannelStalled
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork, destination: 3 }
            exp_annotations:
              summary: "Messages from 2 shards do not reach shard 3. Run `vatwork cluster status`."
      - eval_time: 1m
        alertname: VatworkShardStalled

  - name: one node's log syncs are slow
    interval: 1m
    input_series:
      - series: 'vatwork_process_log_write_us_total{job="vatwork", instance="a"}'
        values: 0+3000000x15
      - series: 'vatwork_process_fsync_count_total{job="vatwork", instance="a"}'
        values: 0+100x15
      - series: 'vatwork_process_log_write_us_total{job="vatwork", instance="b"}'
        values: 0+100000x15
      - series: 'vatwork_process_fsync_count_total{job="vatwork", instance="b"}'
        values: 0+100x15
    alert_rule_test:
      - eval_time: 10m
        alertname: VatworkSlowLogSync
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: a }
            exp_annotations:
              summary: "The mean log sync on a takes over 20 ms."

  - name: a shard keeps refusing requests
    interval: 15s
    input_series:
      - series: 'vatwork_shard_overload_refusal_count{job="vatwork", instance="a", shard="1", cause="target_queue"}'
        values: 0+10x30
      - series: 'vatwork_shard_overload_refusal_count{job="vatwork", instance="a", shard="2", cause="target_queue"}'
        values: 0 10x30
    alert_rule_test:
      - eval_time: 4m
        alertname: VatworkShardOverloaded
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: a, shard: 1, cause: target_queue }
            exp_annotations:
              summary: "Shard 1 refuses requests with cause=target_queue. `vatwork list --problems` shows the queues."

  - name: a shard's storage quota halves
    interval: 1m
    input_series:
      - series: 'vatwork_shard_storage_quota_bytes{job="vatwork", instance="a", shard="1"}'
        values: 100 60 40
    alert_rule_test:
      - eval_time: 1m
        alertname: VatworkDiskFilling
      - eval_time: 2m
        alertname: VatworkDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, shard: 1 }
            exp_annotations:
              summary: "A replica of shard 1 is short of disk space, which has halved the storage quota."

  - name: the quota stays halved under a new leader
    interval: 1m
    input_series:
      - series: 'vatwork_shard_storage_quota_bytes{job="vatwork", instance="a", shard="1"}'
        values: 100 60 40 stale
      - series: 'vatwork_shard_storage_quota_bytes{job="vatwork", instance="b", shard="1"}'
        values: _ _ _ _ 40x10
    alert_rule_test:
      - eval_time: 10m
        alertname: VatworkDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, shard: 1 }
            exp_annotations:
              summary: "A replica of shard 1 is short of disk space, which has halved the storage quota."

  - name: a shard keeps refusing requests, at the default scrape interval
    interval: 1m
    input_series:
      - series: 'vatwork_shard_overload_refusal_count{job="vatwork", instance="a", shard="1", cause="target_queue"}'
        values: 0+10x10
      - series: 'vatwork_shard_overload_refusal_count{job="vatwork", instance="a", shard="2", cause="target_queue"}'
        values: 0 10x10
    alert_rule_test:
      - eval_time: 4m
        alertname: VatworkShardOverloaded
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: a, shard: 1, cause: target_queue }
            exp_annotations:
              summary: "Shard 1 refuses requests with cause=target_queue. `vatwork list --problems` shows the queues."

  - name: a leader stores a dead letter
    interval: 1m
    input_series:
      - series: 'vatwork_shard_dead_letter_count{job="vatwork", instance="a", shard="1"}'
        values: 0x19 1x20
    alert_rule_test:
      - eval_time: 19m
        alertname: VatworkDeadLetters
      - eval_time: 20m
        alertname: VatworkDeadLetters
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: a, shard: 1 }
            exp_annotations:
              summary: "Shard 1 stored a dead letter. `vatwork list --problems` shows whose."
      - eval_time: 31m
        alertname: VatworkDeadLetters

  - name: a new leader has dead letters, traps and refused items before its first scrape
    interval: 1m
    input_series:
      - series: 'vatwork_shard_dead_letter_count{job="vatwork", instance="a", shard="1"}'
        values: 0x19 stale
      - series: 'vatwork_shard_dead_letter_count{job="vatwork", instance="b", shard="1"}'
        values: _x20 3x20
      - series: 'vatwork_shard_trap_count{job="vatwork", instance="a", shard="1"}'
        values: 0x19 stale
      - series: 'vatwork_shard_trap_count{job="vatwork", instance="b", shard="1"}'
        values: _x20 3x20
      - series: 'vatwork_shard_refused_item_count{job="vatwork", instance="a", shard="1"}'
        values: 0x19 stale
      - series: 'vatwork_shard_refused_item_count{job="vatwork", instance="b", shard="1"}'
        values: _x20 3x20
    alert_rule_test:
      - eval_time: 20m
        alertname: VatworkDeadLetters
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: b, shard: 1 }
            exp_annotations:
              summary: "Shard 1 stored a dead letter. `vatwork list --problems` shows whose."
      - eval_time: 20m
        alertname: VatworkTraps
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: b, shard: 1 }
            exp_annotations:
              summary: "A component in shard 1 trapped. `vatwork list --problems` shows which."
      - eval_time: 20m
        alertname: VatworkFalseChannelItems
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork, instance: b, shard: 1 }
            exp_annotations:
              summary: "Shard 1 refused data from a defective shard, which its log names. Run `vatwork recount`."
      - eval_time: 31m
        alertname: VatworkDeadLetters
      - eval_time: 31m
        alertname: VatworkTraps
      - eval_time: 31m
        alertname: VatworkFalseChannelItems

  - name: a leader is elected again between two scrapes and reaches its previous count
    interval: 1m
    input_series:
      - series: 'vatwork_shard_dead_letter_count{job="vatwork", instance="a", shard="1"}'
        values: 1x40
      - series: 'vatwork_shard_epoch{job="vatwork", instance="a", shard="1"}'
        values: 5x19 6x20
    alert_rule_test:
      - eval_time: 19m
        alertname: VatworkDeadLetters
      - eval_time: 20m
        alertname: VatworkDeadLetters
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: a, shard: 1 }
            exp_annotations:
              summary: "Shard 1 stored a dead letter. `vatwork list --problems` shows whose."
      - eval_time: 31m
        alertname: VatworkDeadLetters

  - name: a continuous backup stops after a change of the control group's leader
    interval: 1m
    input_series:
      - series: 'vatwork_backup_cut_unix_s{job="vatwork", instance="a", shard="0"}'
        values: 0+60x2 stale
      - series: 'vatwork_backup_cut_unix_s{job="vatwork", instance="b", shard="0"}'
        values: _x3 180+60x3 360x5
    alert_rule_test:
      - eval_time: 7m
        alertname: VatworkBackupLagging
      - eval_time: 9m
        alertname: VatworkBackupLagging
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork }
            exp_annotations:
              summary: "The continuous backup is over a minute old. Check `vatwork backup --continuous`."

  - name: a certificate's last 30 days begin
    interval: 1m
    input_series:
      - series: 'vatwork_node_certificate_expiry_unix_s{job="vatwork", instance="a"}'
        values: 2592090x5
    alert_rule_test:
      - eval_time: 1m
        alertname: VatworkCertificateExpiring
      - eval_time: 2m
        alertname: VatworkCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: a }
            exp_annotations:
              summary: "The certificate of a expires within 30 days."

  - name: a repair waits, and then leaves the damaged store
    interval: 1m
    input_series:
      - series: 'vatwork_storage_finding_count{job="vatwork", instance="a"}'
        values: 1x6 0x3
      - series: 'vatwork_storage_preserved_store_count{job="vatwork", instance="a"}'
        values: 0x6 1x3
    alert_rule_test:
      - eval_time: 4m
        alertname: VatworkStoreDamaged
      - eval_time: 6m
        alertname: VatworkStoreDamaged
        exp_alerts:
          - exp_labels: { severity: critical, job: vatwork, instance: a }
            exp_annotations:
              summary: "The store of a is damaged, and its repair waits. `vatwork cluster status` says why."
      - eval_time: 6m
        alertname: VatworkStoreRepaired
      - eval_time: 7m
        alertname: VatworkStoreRepaired
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork, instance: a }
            exp_annotations:
              summary: "a has replaced a damaged store. Check its disk, and delete `store.damaged-N`."

  - name: a cluster stays below its replica count
    interval: 1m
    input_series:
      - series: 'vatwork_node_under_replicated_shard_count{job="vatwork", instance="a"}'
        values: 3x20
    alert_rule_test:
      - eval_time: 14m
        alertname: VatworkUnderReplicated
      - eval_time: 16m
        alertname: VatworkUnderReplicated
        exp_alerts:
          - exp_labels: { severity: warning, job: vatwork }
            exp_annotations:
              summary: "Shards have fewer replicas than the replica count. Add nodes, or run `vatwork cluster set-replicas`."
