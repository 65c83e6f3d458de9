# One refused dead letter stops the redelivery of others

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** Behind one refused letter, 1,023 of 3,000 were redelivered. Behind 1,024, five runs redelivered none. The only message was `the component has terminated`.
- **Cause:** `process_all_letters` in `crates/cli/src/commands/dead_letters.rs` returns at the first batch that has a refusal.
- **Fix:** The command goes on after a refusal, prints the number that it processed, and then fails with the number of refusals and the first one. `--discard-all` does the same.
- **Tests:** `operator/refusal_stops_redelivery`, `operator/refusal_stops_redelivery --repeat`.
- **Cost:** None.
