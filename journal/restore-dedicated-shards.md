# Spawns landed in a dedicated shard during a restore

- **Found by:** a model acting as a tester.
- **How it showed:** With a pause of 2 s before the last step of a restore, about 220 components were placed in the hub's shard.
- **Cause:** Shards resumed before the control group's last step marked the dedicated ones.
- **Fix:** The control group marks them as it loads its rows, before any shard resumes. A node whose map lags can still place a spawn there, by reading.
- **Failed reproduction of that remainder:** With the control leader's links to the spawner's nodes blocked throughout a restore, no spawn was misplaced in two runs. Every packet carries its sender's map version, so the lag is probably one round trip. `add-shard --dedicated` has no such window: one change adds the shard and marks it.
- **Test:** `known/restore_spawns_into_dedicated_shard`.
- **Cost:** None.
