# A forced recovery of the control group deleted a healthy shard

Found by a model acting as tester, on real processes.

**Symptom.** In a cluster that had grown from one node, `force-recover 0` ran on a survivor that lacked some map changes. The other nodes ignored
the controller's maps, so a revoked token stayed valid. Once the controller's version overtook theirs, a shard that was added in the missed changes deleted its data.

**Cause.** Growth adds 2^32 to the map's version, and `recover_map` read a version of at least 2^32 as "already recovered". Separately, a worker deleted every replica whose shard the map lacked.

**Fix.** The number of handled recoveries has its own row, and each adds 2^40 to the newest known version. That alone fails if the survivor's cached map is stale too.
So a worker deletes only a replica without rows, and the leader of an unlisted shard with rows reports it to the controller, which lists it again.

**Limits.** Other changes that neither the survivor's log nor its cached map has are lost commits, except for [a revocation that another node has](lost-revocation.md). `unlisted-shards.md` covers the ID and the channels of a shard that is not listed yet.

**Tests.** `recover_control_group_of_grown_cluster` in `crates/host/tests/cluster/forced_recovery.rs`.
