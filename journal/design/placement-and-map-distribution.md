# Placement and distribution of the cluster map

Figures come from the in-memory tests of `crates/control` and `crates/host`. Times are simulated, with no
CPU cost and no connection set-up.

## Copysets

Shards on the same nodes share packets and heartbeats, so a node should replicate with few peers.

- **Greedy choice of the fewest new peers, under a quota** (worked through by hand). It is uneven when the
  node count is not a multiple of 3: 4 nodes get 4, 4, 3 and 1 replicas.
- **Windows on one ring** (reasoned only). Even, but every node has 4 peers.
- **Partitions of 3, with a ring in the last one** (chosen). For 3 to 20, 80 and 1,000 nodes, replicas and
  leaders are exactly even, and all but at most 5 nodes have 2 peers.

The cost is that a failed node's leaders land on only two survivors. Wide copysets have not been measured
against this. Later moves put even load ahead of narrowness, so copysets widen as a cluster changes.

Doubling 12 nodes with 48 shards takes 72 replica moves, which is the minimum. Leaders move only among a
shard's replicas, so their balance is approximate: the test allows 1 to 3 per node around a mean of 2.

## Load

Acting on each rate as it arrives makes the first node to report look like the only busy one. Rates are
therefore collected for 30 s and take effect together. With that interval set to 0, equal load on all
shards moves leaders, and `even_load_that_is_reported_at_different_times_moves_nothing` fails.

## Keeping the control leader idle

Periodic reports would give the control leader one connection per node. Instead a node reports only while
it sees something that the map does not say, or leads a shard above 500 deliveries/s. Such a report needs no
acknowledgement, because the map is one. With 1,000 nodes, the control leader has 999 peers while the
cluster forms, and no node has more than 7 after 75 s of idleness. Formation commits 2 map versions, because
the controller applies reports at most every 100 ms.

Narrow copysets are disconnected from each other, so heartbeats alone cannot carry the map. Each node also
notifies three neighbours on a ring and a de Bruijn graph. A new version reaches 1,000 nodes in 15 ms.

## Founders

A node with an empty disk cannot tell a new cluster from one that it has forgotten. Four rules keep it from
creating a shard a second time:

1. It acts on the initial map only after a peer has shown that it has no newer one.
2. A group forms only when all of its founders confirm that it has no history.
3. `replica_count` cannot exceed the number of founders. The first design let one founder grow to three
   replicas, but that founder, once wiped, would have had nobody to ask.
4. A node that has discarded a damaged store founds none of the initial groups.

Wiping all founders of a shard at once defeats these rules, unless they hear a newer map first.

By rule 2, an added shard cannot form if a chosen node has just died, and changing its founders is unsafe.
So its kernel starts only when the map says that it has formed. Until then it holds no state, and the
controller can abandon it and create another.

## Details as of 0.4

A shard's load is a constant plus its sustained delivery rate. The least of three 5-second samples
counts, so a burst moves nothing, and the highest such rate in 30 s, so a short stall does not either. At most 8 shards move at a time, and at most 2 to one node. A shard
that has lost its majority is left where it is.

A dedicated shard starts on the node with the least leader load and is never moved for balance. Its
constant is five times a shared shard's, so other shards leave its nodes.

`add-shard` waits until a node is up for each replica and the shard has a leader. If a chosen node dies first, the shard
is created elsewhere under a new ID; during a restore it forms on the other nodes after 10 s. The command then waits up to 5 s for every node to have the new map. A leader that
was cut off for longer refuses to spawn into the shard, with `UnknownShard`, until it has the map. The Rust client and
the command line then retry; a component must do so itself.

The controller makes these changes, most urgent first:

| Change | When |
|---|---|
| Add or remove a replica | The shard has fewer or more than `replica_count`. The control group has five while five nodes work |
| Replace a replica | Its node has been down for the replacement timeout (20 s) or is draining |
| Redirect a move | The leader has not reached the new node for the replacement timeout. The move gets another node or, if there is none, another leader. Placements avoid that link for 15 such timeouts |
| Spread a shard | Its domains are uneven, or the control group's majority could avoid one shard's nodes |
| Move a replica | Two nodes' loads differ by more than 1.5 times the replica's. A follower counts a quarter of its shard's rate, so followers leave the leader of a busy shard |
| Move a leader | The same, for leader loads among the shard's replicas; with automatic placement, also to a node that leads nothing |
