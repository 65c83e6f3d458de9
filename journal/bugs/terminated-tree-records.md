# Every shard keeps a row for each terminated tree

- **Found by:** a model that restored the simulator's [leak check](loosened-tests.md#restored-later).
- **How it showed:** `terminate_tree` on a component without children left a row in each of three shards. It holds a reason of up to 256 bytes, and no quota counts it.
- **Cause:** The row refuses the tree's spawns that are still in transit, and nothing learns when the last has arrived.
- **Open; no fix was tried.** Removing the row needs a second round, after every channel has delivered what the tree's members sent. A spawn among their dead letters can also be redelivered at any time.
- **Test:** `expected_failure_of_terminated_tree_leaving_only_exit_records`. The leak check allows one row for each shard and terminated tree.
