# A forced survivor outside the placement sometimes did not serve

- **Found by:** a model acting as a developer, on real processes.
- **How it showed:** `known/restart_reverses_fence` failed in about one run of three, before its restart. The old voters returned within a second of `force-recover`, and were fenced. The survivor led, but status showed no leader, and calls timed out. With `--placed`, 6 of 16 loaded runs left some old voters recovering for ever instead of fenced.
- **Cause:** Routing and status look for a leader only in the placement. A leader reported its voters only if the map showed its shard as moving or without a quorum, and fenced nodes are up. So only nodes that had heard the survivor's one announcement found it. The controller did not know of fences either, so it kept fenced nodes in the placement and could move replicas onto them. An old voter was fenced only by a leader's announcement, which it could miss while it started.
- **Fix:**
  - A forced leader that the placement omits reports its voters, which become the placement's previous replicas.
  - Each node reports its fenced replicas until the map agrees. The planner replaces them, and never chooses such a node for that shard.
  - A replica that the map [supersedes](restart-reverses-fence.md) is fenced by any answer from the recorded history.
- **Undone:** Exempting fenced replicas from the comparison of logs in `force-recover`, which [lost writes](force-ignores-fenced-peer.md).
- **Tests:** `known/restart_reverses_fence`, also with `--placed`, which now requires every old voter to be fenced before the restart; `survivor_outside_the_placement_serves_and_grows_beside_fenced_voters`; `fenced_replica_is_replaced_and_its_node_is_avoided_until_it_is_wiped`.
- **Cost:** A new element of the map. While the control group is down, only nodes that heard the announcement find such a survivor.
