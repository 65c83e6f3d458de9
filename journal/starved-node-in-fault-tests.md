# Fault tests timed out until a starved node led again

- **Found by:** a model acting as a developer, on a loaded machine.
- **How it showed:** `nodes_with_several_worker_threads_survive_kills_during_upgrades` waited 120 s for node 2 to lead. All shards were healthy, and node 2 logged five episodes of starvation in 70 s.
- **Cause:** The test was wrong. [Leadership does not return](starved-leaders.md) until 90 s after a node's last episode, so on a loaded machine no limit holds.
- **Fix:** A leader logs the process whose failback it postpones. Only after that record, `wait_until_leading` restarts the node, which ends the delay. The node must still lead within 120 s.
- **Test:** The same. With node 2 paused for 60 ms in every 80 during 2 s, the old wait timed out, and the new one took 4 s.
