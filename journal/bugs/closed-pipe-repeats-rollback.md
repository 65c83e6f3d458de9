# A closed pipe makes the next rollback do nothing

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** In 4 of 40 runs, `rollback | head -n 1` printed its result and exited with 141. The next `rollback` then counted as its repetition, changed nothing and exited with 0.
- **Cause:** `Text::print` in `crates/cli/src/output.rs` writes each line separately. If a later line fails, `switch_module` in `crates/cli/src/commands/upgrade.rs` returns before `clear_upgrade_key`, without its warning.
- **Fix:** A report is printed with one write. If that fails, as when a report exceeds the pipe's capacity, the run stays repeatable and prints its warning.
- **Open:** In that case the reader can still have printed the result. A model confirmed it on real processes, with 100 changed methods and a pipe of 4 KiB; Linux's default is 64 KiB. No fix was tried.
- **Tests:** `operator/closed_pipe_repeats_rollback`. With `--large` it is expected to fail.
- **Cost:** None.
