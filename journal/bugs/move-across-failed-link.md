# A move never ended while its leader could not reach the new node

- **Found by:** a model acting as tester, on real processes.
- **How it showed:** A follower was killed while the link between its leader and one spare node was down. Shards lacked a replica for as long as that lasted, although other spare nodes were reachable.
- **Cause:** Only the leader adds a replica. The controller redirected a move only if the target was down, and its own probe reached the target.
- **Fix:** A leader's reports already list its voters and its unreachable peers. If they show an unreachable target for the replacement timeout, the controller chooses another target or, if there is none, another leader. It remembers the link for 15 such timeouts, or balancing would undo the choice. A repair still tries the only spare node, since nothing reports that an unused link has recovered.
- **Test:** `move_across_a_failed_link_gets_another_target_or_else_another_leader`, and `replication/move_waits_for_cut_link`, also with `--one-spare`.
- **Cost:** Such a repair takes a second replacement timeout. A new control leader starts without the failed links, and finds them again.
