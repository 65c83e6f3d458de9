# A standby admitted its predecessor's later nodes

**Found by** a model acting as tester, on real processes.

**Symptom.** The original cluster added nodes after `cluster init --successor-of`. Such a node's key, with the successor's `cluster.toml`, joined the restored cluster, got replicas and recovered an operator token.
Both clusters also issued the same IDs, so after the original had revoked its node 4, its clients refused the standby's.

**Cause.** The clusters share an authority, so that old clients trust the new nodes. The successor's `ca.pem` excluded only the IDs that existed at its creation.

**Fix.** A successor's certificates name `successor.vatwork` and `cluster-ID.vatwork`, and a node accepts only peers that have the same of those names as itself. That also keeps a standby's keys out of the original,
and two standbys apart. Clusters whose certificates have neither name keep working, also when they add nodes or renew in turn. A successor's IDs start after the next multiple of 10,000.

| Option not taken | Why |
|---|---|
| Name the cluster in every new certificate | An existing cluster would have both kinds, and would have to accept those without the name. |
| An intermediate authority | The authorities that clients hold have a path length of 0. |
| Name constraints in `ca.pem` | They cannot exclude a range, and permitting `vatwork` permits every node. |
| Only the distant IDs, checked by peers | An operator with another authority can have chosen any IDs. |

**What remains.** A successor that 0.4 has created has no such names, until it is created again; replacing its authority has the same effect. The script's `--release-0.4` is an expected failure. Two standbys of one directory have the same IDs.
Clients trust every certificate of the shared authority that their `ca.pem` does not exclude.

**Test.** `backup/standby_admits_later_nodes`, `predecessor_and_its_successors_refuse_each_other` and `successors_share_no_node_id_with_the_later_nodes_of_their_predecessors`.
The script fails on 0.4, as did the one that the last test replaces; the two unit tests use new functions, and were not run without the fix.

**Cost.** Four comparisons of names in each peer handshake.
