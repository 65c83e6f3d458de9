# A node that never started blocked each restart of a one-node cluster

Found by a model acting as tester, on real processes.

**Symptom.** After `cluster init --add`, the restarted first node waited for the new one, and `cluster remove` said that it was not in the cluster.
If the first node had been killed just after founding, `vouch` also resumed the control group but reported that it needed a permit.

**Cause.** A sole voter waits for every seed that is not removed, and only a node in the map could be removed. The wait for a permit looked at the stored map, and not at an existing replica.

**Fix.** The command removes any ID that the cluster's directory has issued. Accepting every ID was rejected, because a mistyped one would be refused for ever once it was issued.
A node with a replica of the control group waits for neither a permit nor witnesses in its reports.

**Tests.** `replication/unstarted_node_blocks_sole_voter`, and `sole_founder_that_stopped_before_storing_its_map_needs_no_second_permit` in `crates/host/tests/cluster/founding.rs`.
