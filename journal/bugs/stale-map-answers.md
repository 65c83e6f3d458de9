# Commands answered from a cut-off node's map

**Found by** a model acting as tester, on real processes.

**Symptom.** `token list` showed a revoked token, and `cluster status` and the dashboard omitted a new shard.

**Cause.** They read the map from one node, so that they would need no quorum. The same mistake made `list`, `session list` and `trace` omit
a shard, and could make a repeated `deploy` conclude that the shard of its first run did not exist.

**Fix.** What must be exact asks the control group: `token list`, `cluster version`, the waits of `drain` and `set-replicas`, and `deploy`.
Status and the dashboard already ask every node, and now take the map of the one with the highest version. Listings ask the control group,
and do the same after 2 s without an answer.

A client that reaches only cut-off nodes still gets their map from status, which then reports the control group as unavailable.

**Test.** The reproduction `replication/stale_map_answers`.

**Cost.** `token list` and `cluster version` wait while the control group is down. A listing takes one more commit, or 2 s more during that outage.
