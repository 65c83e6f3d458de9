# A delayed `force-recover` forced a shard again

- **Found by:** a model acting as a tester, on real processes.
- **How it showed:** The node that had accepted the request paused, so the command resent it and succeeded. The copy arrived after the shard had grown back, while the survivor was cut off, and ten confirmed writes were lost. In another run the response was lost, and the repetition reported a forced shard as unchanged.
- **Cause:** The request named only the survivor's process. It travelled through other nodes, and the client resent it.
- **Fix:** The request names the log position that the command saw, and is refused if the log has changed. An older command names none, so it can force a shard once for each process. `force-recover` and `vouch` now go directly to their node, once.
- **Tests:** `delayed_copy_of_a_forced_recovery_is_refused`, `replication/delayed_force_recover_loses_commits` and `replication/force_recover_denies_effect`.
- **Cost:** A broken connection fails the command, and `cluster status` then shows the outcome.
