# Fault tests timed out until a starved node led again

- **Found by:** a model acting as a developer, on a loaded machine.
- **How it showed:** `nodes_with_several_worker_threads_survive_kills_during_upgrades` waited 120 s for node 2 to lead. All shards were healthy, and node 2 logged five episodes of starvation in 70 s.
- **Cause:** The test was wrong. [Leadership does not return](starved-leaders.md) until 90 s after a node's last episode, so on a loaded machine no limit holds.
- **Fix:** A leader logs the process whose failback it postpones. Only after that record, `restart_until_leading` restarts the node, which ends the delay. The node must still lead within 120 s.
- **First attempt:** Every fault test restarted the node. A second model rejected that, because a restart discards the process whose state most of them check. Only the tests that kill the node next do so now. The others can still time out on a starved machine.
- **Test:** The same. With node 2 paused for 60 ms in every 80 during 2 s, the old wait timed out, and the new one took 4 s.
