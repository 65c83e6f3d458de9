# Spawns landed in a dedicated shard during a restore

- **Found by:** a model acting as a tester.
- **How it showed:** With a pause of 2 s before the last step of a restore, about 220 components were placed in the hub's shard.
- **Cause:** Shards resumed before the control group's last step marked the dedicated ones.
- **Fix:** The control group marks them as it loads its rows, before any shard resumes. Reading the code showed that a leader whose map lagged could still place a spawn there. So the command now waits until each shard's leader has that map, and nodes store it at once.
- **Failed reproduction of the lag:** With the control leader's links to the spawner's nodes blocked throughout a restore, no spawn was misplaced in two runs. Every packet carries its sender's map version, so the lag is probably one round trip. `add-shard --dedicated` has no such window: one change adds the shard and marks it.
- **Still open:** A follower that is elected at once can lack the map. One lost request is enough, because the next follows after 300 ms. `expected_failure_of_spawn_by_a_new_leader_without_the_restored_map` shows a misplaced spawn.
- **Fixes that were only reasoned:** Waiting for every voter would let a dead node block the restore. The map's generation proves nothing, because it changes before the shards are marked. The shard's log would have to carry the dedicated shards, in a new table.
- **Tests:** `known/restore_spawns_into_dedicated_shard` and `a_shard_confirms_a_map_version_only_once_its_leader_has_it`.
- **Cost:** Two round trips for each restore.
