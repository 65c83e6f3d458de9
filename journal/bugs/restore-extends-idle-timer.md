# A restore extends the timers of an idle shard

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** A timer with 302 s left at the backup had 320 s left after the restore.
- **Cause:** `add_service_time_to_batch` in `crates/kernel/src/time/service_clock.rs` stores the clock only with other writes, and a cut's `Prepare` has none.
- **Fix:** A shard with a pending timer stores its clock in the batch that answers `Prepare`, which precedes the capture.
- **Tests:** `operator/restore_extends_idle_timer`.
- **Cost:** One log entry in each such shard for each cut.
