# Spawns landed in a dedicated shard during a restore

- **Found by:** a model acting as a tester.
- **How it showed:** With a pause of 2 s before the last step of a restore, about 220 components were placed in the hub's shard.
- **Cause:** Shards resumed before the control group's last step marked the dedicated ones.
- **Fix:** The control group marks them as it loads its rows, before any shard resumes. Reading the code showed that a leader whose map lagged could still place a spawn there. So the command now waits until each shard's leader has that map, and nodes store it at once.
- **Failed reproduction of the lag:** With the control leader's links to the spawner's nodes blocked throughout a restore, no spawn was misplaced in two runs. Every packet carries its sender's map version, so the lag is probably one round trip. `add-shard --dedicated` has no such window: one change adds the shard and marks it.
- **Limit:** A follower that is elected at once, and whose requests for the map were all lost, can still lack it.
- **Tests:** `known/restore_spawns_into_dedicated_shard` and `a_shard_confirms_a_map_version_only_once_its_leader_has_it`.
- **Cost:** Two round trips for each restore.
