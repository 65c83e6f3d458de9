# Five voters for the control group

The control group was founded on the three nodes of shard 1. Losing two of them stopped shard 1 and every command that could repair it, and the recovery then revoked every token.

| Option | Verdict |
|---|---|
| Found it with five voters, spread over the copysets | Built first. Founding needs every founder of the control group, so five particular machines had to start instead of three, and three tests of founding failed. Existing clusters need the planner anyway. |
| **Found it as before, and let the planner add two voters** | Chosen. It takes a few commits after the start, and is the same path as for an upgraded cluster. |
| Four voters on four nodes | They tolerate no more faults than three. |

- **It grows by the count of nodes that are up, and shrinks by that of nodes that have not failed.** So a restart changes nothing, and five nodes with a dead one return to three live voters. A dead voter would delay every other voter's restart, and block `cluster remove`.
- **A voter moves if no shard's nodes then hold a majority.** That is impossible with six nodes in two copysets, and possible from seven or nine on. Each move must reach the goal, so moves cannot cycle.
- **Cost.** A voter exchanges heartbeats with up to four more nodes: 7 packets a second each. After a power loss the group needs all five nodes, or `vouch`.

## Names during an outage

Sessions, references and tokens do not need the control group: `traffic_between_shards_outlasts_a_control_outage_of_many_leases`. Resolving a name does.
A stored copy of the names on each node was not built. A name can be bound to a new component while a node is cut off, and that node would then send a keyed call to the terminated predecessor. The caller would read
a live service as dead. A component's ID works during an outage.
