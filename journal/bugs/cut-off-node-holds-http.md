# A node that was cut off held HTTP calls without an answer

Found by a model that read the manual, and reproduced on real processes.

**Symptom.** A call to a partitioned node got no answer until the repair, while `/healthz` stayed 200, so a load balancer kept using the node.

**Cause.** The gateway resends only through its own node, and sets no timeout.

**Fix.** A node is cut off once, for 15 s, none of its replicas has known a leader and it has reached only a minority of its peers. It then answers waiting HTTP requests with 503 and an unknown outcome,
and new ones and `/healthz` with 503. gRPC, metrics and the dashboard still work, since an operator needs them on a last survivor.
A tester showed that two nodes that were cut off together, and were one shard's quorum, still held calls to other shards. Such a node now gives each request 15 s.

**Cost.** There, a slower call to a healthy shard also gets 503. The last node of a cluster that has lost its majority also answers 503 instead of waiting. Each node computes its status every 5 s.

**Tests.** `known/partitioned_node_holds_http`, `clients/minority_pair_holds_http`, and the unit test in `crates/gateway/src/isolation.rs`.
