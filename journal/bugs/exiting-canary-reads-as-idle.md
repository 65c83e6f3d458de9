# A canary that exits reads as idle

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The canary handled a call in the soak and exited in it. The rollout halted with `no canary had a delivery to the new version during the soak`.
- **Cause:** `terminate_component` deletes the component's activity counters, so `CanaryActivity::record_sample` in `crates/cli/src/commands/rollout/canaries.rs` never sees that delivery.
- **Fix:** A leader keeps the counters of its last 4,096 terminated components. If more terminate between two samples, or the leader changes then, the rollout still halts.
- **Open:** A model confirmed the change of leader on real processes, with the command paused between two samples. The counters are only in the leader's memory. No fix was tried.
- **Tests:** `operator/exiting_canary_reads_as_idle`. With `--failover` it is expected to fail.
- **Cost:** Under 1 MiB of memory for each shard.
