# Lost nodes kept acknowledging after one node was added

**Symptom.** A model acting as tester found it on real processes. Four of seven nodes were cut off from the control group, one node was added, and two of the four were declared lost. `cluster recover` succeeded
without a warning, and those two acknowledged 30 of 30 later deposits, all of which were lost. `token revoke` said that they accepted the token only for status and metrics, while their shard ran its calls.

**Cause.** Both commands tested the absent nodes against the quorums of the current map, four of eight. The nodes renewed their leases by their own map, four of seven.
A removal had the same effect, and so had the end of a move of the control group. The model of forced recovery has a fixed set of nodes, so it could not find this.

**Fix.** The commit that changes a quorum's set of nodes records the former set in the map. While the map has any, each node reports the version on its disk, and the control leader drops a set once half of it, or every node, is past it.
One function, `can_renew_leases`, tests all sets, and counts removed nodes with the absent ones, because a removed node that is cut off still grants leases.

| Option | Verdict |
|---|---|
| Need every node's answer in each recovery | Does not fix the warning or the revocation, and one unrelated dead node would block a recovery. |
| Refuse to add a node while a quorum is unreachable | The operator needs new nodes most during such a failure, and a partition can begin just before the commit. |
| Confirm by the recovery's survey | It asks every node for every replica's log. A report already repeats until the map agrees. |
| Drop a set once its remaining members have confirmed | Wrong with more than 15 nodes: removed members of the sample can renew a node outside it. |

**Test.** `cut_off_lease_quorum_is_reported_after_a_node_is_added_or_removed`, with five control voters. It fails if the former sets are ignored.

**Cost.** After a change of membership, each node sends a report every 450 ms until the set is dropped, normally for under three seconds. The map gains one version for that.
