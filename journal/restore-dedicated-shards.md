# Spawns landed in a dedicated shard during a restore

- **Found by:** a model acting as a tester.
- **How it showed:** With a pause of 2 s before the last step of a restore, about 220 components were placed in the hub's shard.
- **Cause:** Shards resumed before the control group's last step marked the dedicated ones.
- **Fix:** The control group marks them as it loads its rows, before any shard resumes. A node whose map lags can still place a spawn there, as after `add-shard --dedicated`.
- **Test:** `known/restore_spawns_into_dedicated_shard`.
- **Cost:** None.
