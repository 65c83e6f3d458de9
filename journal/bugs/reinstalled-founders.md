# Replaced founders formed a second cluster

Found by a model acting as tester, on real processes.

**Symptom.** Three founders in one rack failed, and were replaced from their original directories. They formed an empty cluster with the same ID, which acknowledged
writes while the real one ran on the other nodes. Status reported a healthy cluster.

**Cause.** Only founders were witnesses of a new cluster, and a fresh copy of a founder's directory is identical to the directory at the first start.
The real cluster did not contact down nodes that had no replica.

**Fix.** The first founder needs a permit file, which holds its own inode number and creation time, so that a copy is invalid. The node empties it at the first committed map.
The control group's nodes contact every down node, so the replaced founders rejoin. That contact alone would not be enough, because a partition prevents it.

**Cost.** A deployment that copies the directories needs `vatwork node bootstrap` once. `cluster up` and directories that run in place do not.

**Tests.** `reinstalled_founders_wait_for_the_grown_cluster_and_rejoin_it` in `crates/host/tests/cluster/replica_count.rs`, the test in `crates/node/src/markers.rs`, and `replication/reinstalled_founders_fork`.
