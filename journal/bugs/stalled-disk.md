# One stalled disk stopped upgrades, and status said healthy

**Found by** a model acting as tester, who froze one node's file system.

| Symptom | Cause | Fix |
|---|---|---|
| Upgrades timed out in shards without a replica on that node. | The node compiled for the cluster, and wrote the cache file before it returned the code. A cache hit also wrote the file's time. | A thread of its own does both, and drops updates beyond 128 MiB. |
| The node stayed `ready` and its shards healthy, so the routine restart of another node was an outage. | Only leaders reported stalls, and none measured the log. | Every replica reports a log write that is unsynced for 5 s. Its node is then not ready, and its shard degraded. |
| An added shard never formed. | Its first election waited for every voter. | See [the restore with a dead founder](restore-with-dead-founder.md). |

A stall shows only once the node has something to write. The replica is not replaced automatically; `drain` does that.

**Tests.** The reproductions `replication/stalled_disk_blocks_upgrades`, `replication/stalled_follower_reported_healthy` and
`replication/stalled_disk_blocks_new_shard`.

**Cost.** One thread. A node that exits right after a compilation may have to fetch that code again.
