# Prometheus alerting rules for a scrape job named "vatwork". See docs/monitoring.md.
groups:
  - name: vatwork
    rules:
      - alert: VatworkClusterDown
        expr: max by (job) (up{job="vatwork"}) == 0 or absent(up{job="vatwork"})
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No node answers."
      # A shard whose replicas are all down has no samples, so this remembers it for an hour.
      - alert: VatworkShardHasNoLeader
        expr: |
          max by (job, shard) (vatwork_replica_is_leader) == 0
          or max by (job, shard) (max_over_time(vatwork_replica_is_leader[1h])) == 1
            unless on (job, shard) vatwork_replica_is_leader
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} does not serve. Run `vatwork cluster status`."
      # This needs no history, but cannot name the shard.
      - alert: VatworkShardsMissing
        expr: |
          max by (job) (vatwork_node_shard_count)
            - (count by (job) (group by (job, shard) (vatwork_replica_is_leader)) or 0 * max by (job) (up))
            > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Every replica of {{ $value }} shards is down. Run `vatwork cluster status`."
      - alert: VatworkShardStalled
        expr: |
          vatwork_replica_stall_age_ms{queue!="channel"}
          and on (job, instance, shard) vatwork_replica_is_leader == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.queue }} queue of shard {{ $labels.shard }} on {{ $labels.instance }} does not advance."
      - alert: VatworkChannelStalled
        expr: count by (job, destination) (vatwork_replica_stall_age_ms{queue="channel"})
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Messages from {{ $value }} shards do not reach shard {{ $labels.destination }}. Run `vatwork cluster status`."
      - alert: VatworkNodeNotReady
        expr: up{job="vatwork"} == 0 or vatwork_node_is_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or recovering. Another fault may stop a shard."
      - alert: VatworkSlowLogSync
        expr: rate(vatwork_process_log_write_us_total[5m]) / rate(vatwork_process_fsync_count_total[5m]) > 20000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The mean log sync on {{ $labels.instance }} takes over 20 ms."
      # A range of one minute would hold a single sample at the default scrape interval.
      - alert: VatworkShardOverloaded
        expr: irate(vatwork_shard_overload_refusal_count[5m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} refuses requests with cause={{ $labels.cause }}. `vatwork list --problems` shows the queues."
      # A shard's counters start at zero with each leader, and `increase` misses what precedes the first
      # scrape. So the alerts on rare events also match a new series, and one whose epoch has changed.
      - alert: VatworkFalseChannelItems
        expr: |
          increase(vatwork_shard_refused_item_count[10m]) > 0
          or max_over_time(vatwork_shard_refused_item_count[10m]) > 0 unless vatwork_shard_refused_item_count offset 10m
          or vatwork_shard_refused_item_count > 0 and changes(vatwork_shard_epoch[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} refused data from a defective shard, which its log names. Run `vatwork recount`."
      # Only the leader reports the quota, so the series of one shard come from several instances.
      - alert: VatworkDiskFilling
        expr: |
          min by (job, shard) (vatwork_shard_storage_quota_bytes)
          < 0.5 * max by (job, shard) (max_over_time(vatwork_shard_storage_quota_bytes[30d]))
        keep_firing_for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A replica of shard {{ $labels.shard }} is short of disk space, which has halved the storage quota."
      - alert: VatworkUnderReplicated
        expr: max by (job) (vatwork_node_under_replicated_shard_count) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Shards have fewer replicas than the replica count. Add nodes, or run `vatwork cluster set-replicas`."
      - alert: VatworkStoreDamaged
        expr: vatwork_storage_finding_count > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The store of {{ $labels.instance }} is damaged, and its repair waits. `vatwork cluster status` says why."
      - alert: VatworkStoreRepaired
        expr: vatwork_storage_preserved_store_count > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has replaced a damaged store. Check its disk, and delete `store.damaged-N`."
      - alert: VatworkTraps
        expr: |
          increase(vatwork_shard_trap_count[10m]) > 0
          or max_over_time(vatwork_shard_trap_count[10m]) > 0 unless vatwork_shard_trap_count offset 10m
          or vatwork_shard_trap_count > 0 and changes(vatwork_shard_epoch[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A component in shard {{ $labels.shard }} trapped. `vatwork list --problems` shows which."
      - alert: VatworkDeadLetters
        expr: |
          increase(vatwork_shard_dead_letter_count[10m]) > 0
          or max_over_time(vatwork_shard_dead_letter_count[10m]) > 0 unless vatwork_shard_dead_letter_count offset 10m
          or vatwork_shard_dead_letter_count > 0 and changes(vatwork_shard_epoch[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Shard {{ $labels.shard }} stored a dead letter. `vatwork list --problems` shows whose."
      # The control group keeps the time, so this also fires if the backup's process has ended.
      - alert: VatworkBackupLagging
        expr: time() - max by (job) (max_over_time(vatwork_backup_cut_unix_s[1h])) > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The continuous backup is over a minute old. Check `vatwork backup --continuous`."
      - alert: VatworkCertificateExpiring
        expr: vatwork_node_certificate_expiry_unix_s - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
