# A revocation does not reach a node that is cut off

**Found by** a model that read the manual. Reproduced on real processes.

**Symptom.** A node without a link to its peers accepts a revoked token without a time limit, and `token revoke` reported plain success.
A client with an old `ca.pem` sends its token to a removed node.

**Cause.** Nodes check tokens against their own map, and clients check nodes against their own file.

**Fixed.** `token revoke` waits for every node to have the revocation, and names those that do not.

**Not fixed.** A node receives the same packets in two cases: the control group is down, or it is up behind a partition and has revoked a token.
So any time limit that ends the second case also refuses every valid token in the first.

| Bound, reasoned only | Why it was rejected |
|---|---|
| A lease from the control group | An outage of three nodes would stop every healthy shard. |
| Refuse tokens after a time without any peer | It misses two nodes that are cut off together. It also refuses `status`, `vouch` and `force-recover` on a last survivor, which need it most. |
| The same, but only for tokens other than an operator's | It leaves the most powerful token unbounded, and stops the metrics and dashboard of a node exactly while it is cut off. |
| Expiring tokens | Every client would have to renew them, through the control group. |
| `token revoke` tells each node through its client address | It misses a node that the operator cannot reach. The node cannot verify the claim either, so a revoked operator token could make it refuse valid ones. |

One packet from an informed peer ends the exposure, and a leader that has the revocation refuses forwarded requests. So the token reaches only
the cut-off nodes' status, their recovery commands, and shards whose majority is among them.

Likewise, a new client process that first contacts the removed node has no input that differs from before the removal. `renew --days` bounds that time.

**Tests.** `replication/revocation_misses_node --warning` passes. The same script without a flag, and with `--removed-node`, is expected to fail.

**Cost.** `token revoke` takes up to 5 s longer.
