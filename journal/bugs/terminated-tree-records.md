# Every shard keeps a row for each terminated tree

- **Found by:** a model that restored the simulator's [leak check](loosened-tests.md#restored-later).
- **How it showed:** `terminate_tree` on a component without children left a row in each of three shards. It holds a reason of up to 256 bytes, and no quota counts it.
- **Cause:** The row refuses the tree's spawns that are still in transit, and nothing learns when the last has arrived.
- **A stated limit.** Only an operator's own session can add the row, so no traffic does. Removing the row needs a second round, after every channel has delivered what the tree's members sent. A spawn among their dead letters can also be redelivered at any time.
- **Test:** `terminated_tree_leaves_one_row_in_each_shard_whatever_its_size`. The leak check allows one row for each shard and terminated tree.
