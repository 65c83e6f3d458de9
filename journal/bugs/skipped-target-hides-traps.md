# A terminated target hides a rollout's traps

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** An unrecorded canary trapped 20 times and was terminated. After `resume --force`, 10 new traps in the soak did not halt the rollout: it upgraded every component and exited with 0.
- **Cause:** `Driver::process_target` in `crates/cli/src/commands/rollout/driver.rs` records `AlreadyTerminated` as skipped without asking `was_upgraded`. `find_upgraded_targets` omits skipped targets, so the total falls below `accepted_trap_count`.
- **Fix:** A terminated target counts as upgraded if its history has the rollout's key.
- **Tests:** `unrecorded_upgrade_of_a_terminated_target_is_not_skipped` in `crates/cli/tests/clients`.
- **Cost:** One query for each terminated target.
