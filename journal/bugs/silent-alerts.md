# Alerts that stayed silent

**Found by** a model acting as tester, who ran Prometheus with the manual's configuration against real nodes.

| Symptom | Cause | Fix |
|---|---|---|
| `VatworkShardOverloaded` never fired. | `rate` over one minute needs two samples, and the default scrape interval is one minute. The rule's test scraped every 15 s. | `irate` compares the last two samples. |
| `VatworkDiskFilling` resolved at a leader change. | It compared the quota with the history of the same instance. | It compares by shard. |
| A trap in `#[on_restore]` suspended the component without an alert. | Only deliveries of events counted traps. | A hook that does not commit counts as one. |
| The dead letters of `replace-shards` raised no alert. | They are written without a kernel. | The kernel counts them in the first epoch after the replacement. Counting them earlier failed, because an epoch resets the counters. |

**Tests.** `crates/node/tests/alerts.yml`, `component_serves_nothing_until_its_hook_has_committed` in `crates/kernel/tests/kernel/restore_hooks.rs`, and
`stale_replica_reports_its_queued_and_unsent_messages_and_what_it_lacks` in `crates/kernel/tests/kernel/lost_shards.rs`.

**Cost.** `VatworkDiskFilling` has no `instance` label.
