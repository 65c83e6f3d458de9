# A canary that exits reads as idle

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The canary handled a call in the soak and exited in it. The rollout halted with `no canary had a delivery to the new version during the soak`.
- **Cause:** `terminate_component` deletes the component's activity counters, so `CanaryActivity::record_sample` in `crates/cli/src/commands/rollout/canaries.rs` never sees that delivery.
- **First fix:** A leader kept the counters of its last 4,096 terminated components. A change of leader between two samples still halted the rollout.
- **Fix:** The exit stores whether the last incarnation had a delivery, in the [row that a rollout's target leaves](../design/component-search.md). The command no longer compares two samples, which also missed a delivery before the first one, such as a suspended component's queued message.
- **Tests:** `operator/exiting_canary_reads_as_idle`, also with `--failover`, and `rollout_learns_the_traps_and_the_last_delivery_of_a_collected_target`.
