# A rollout starts a batch after its abort

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The abort reported 0 upgrades, and none was in flight for 3 s more. When an unrelated shard returned, 16 components were upgraded.
- **Cause:** `Driver::run_batch` in `crates/cli/src/commands/rollout/driver.rs` does not read the rollout's state again after `check_traps`, which waits for every shard for up to `--timeout`.
- **Fix:** The command reads the rollout again after each trap check, and starts the batch only if the state is unchanged.
- **Tests:** `batch_in_flight_is_recorded_without_ending_an_abort_and_no_other_begins`, since the control group [now admits each batch](../design/rollouts.md#no-cursor).
- **Cost:** One request to the control group for each check.
