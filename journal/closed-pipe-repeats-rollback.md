# A closed pipe makes the next rollback do nothing

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** In 4 of 40 runs, `rollback | head -n 1` printed its result and exited with 141. The next `rollback` then counted as its repetition, changed nothing and exited with 0.
- **Cause:** `Text::print` in `crates/cli/src/output.rs` writes each line separately. If a later line fails, `switch_module` in `crates/cli/src/commands/upgrade.rs` returns before `clear_upgrade_key`, without its warning.
- **Fix:** A report is printed with one write. If that fails, as when a report exceeds the pipe's capacity, the run stays repeatable and prints its warning.
- **Tests:** `operator/closed_pipe_repeats_rollback`.
- **Cost:** None.
