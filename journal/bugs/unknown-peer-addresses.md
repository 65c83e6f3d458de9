# Nodes that knew no current address never rejoined

Found by a model acting as tester, on real processes. The audit's `membership-changes` had failed from the first cause.

**Symptom.** After the founders were retired, a node that lost its disk ran alone for ever. Separately, two of three nodes that restarted at new addresses stopped the cluster.

**Cause.** An empty node contacted only founders and seeds, and nobody contacted a down node without replicas. A new address spread only through a commit of the control group,
which needed one of the moved nodes, each of which waited for the other's recovery answer.

**Fix.** The control group's nodes send their address to every down node. A node that receives a `Join` uses the announced address for 5 s, and passes it to other nodes that announce one.

**Cost.** One small packet for each down node and control replica in each tick.

**Tests.** `moved_nodes_learn_their_new_addresses_without_the_control_group` in `crates/host/tests/cluster/failures.rs`, `replication/replacement_cannot_rejoin` and `replication/moved_nodes_deadlock`.
