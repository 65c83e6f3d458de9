# Growing from one node, and removed nodes

## Problem

`cluster init` with one host fixed the replica count at 1. Added nodes took shards, so growth made a loss more likely, and nothing said so.
The limit had a reason: a sole founder has nobody to ask whether its empty disk is new or wiped.

## The count is a target

The planner already added missing members. It now also removes surplus ones, one at a time: a dead or draining node first, then one that shares
its failure domain. Two nodes get two replicas. That needs both for a commit, but waiting for the third would leave every shard on one disk.

Version 1 cannot tell `--replicas 1` with one host from the default. Leaving both would keep the fault for those who never chose it. So a count below 3 that
equals the number of founders, the most that was allowed, rises to 3 once. A lower count was a choice, and stays.

## A sole founder that returns empty

The documented way to replace a disk is to copy the node's original directory. After growth, that node would found a second cluster with the same replica IDs.

| Option | Verdict |
|---|---|
| An explicit command that founds a cluster | Always safe, but it breaks every script that starts one node. |
| `cluster init --add` lists the added nodes as the founder's seeds, and it waits for all of them | Built. It depends on no clock, but does not cover a copy of the directory that predates the growth. |
| Listen for 600 ms before founding | Built, for that copy. Peers contact a missing member at each tick. Once its replicas have moved none does, so the control group's nodes now do. It delays the first start of a single node. |

An old copy that starts while it can reach no peer still founds again.

## A sole voter that returns with an old disk

Review found that only the empty disk had been considered. An image from before the growth lists one voter, so the [recovery rule](recovery-rule.md) asked nobody, and the node
led at once, with every peer reachable and its seeds configured. The simulator reported `replicas of shard=0 diverge`. The same happened in any cluster after `set-replicas` rose from 1.
The model starts with at least two voters, and could not see it.

The wait of the empty founder now also holds every sole voter, which then queries the nodes of its placement in the newest map. Nodes that were down before the restart and
still are, are skipped: after a forced recovery they stay in the placement, and every restart would need an operator. The price is 600 ms at each restart of a single node,
and a wait for added nodes that have never started.

That newest map is only the newest among the peers that are up. A test failed under load, and 8 of 48 parallel repetitions failed too, one with a lost acknowledged write. All nodes had stopped 0.7 s after a
growth, and placements were stored only every 2 s. The first peer to restart supplied a map with three nodes but one shard still on the founder alone, which then led that shard
on its old log. Two changes close this, and a simulated test reports `replicas diverge` for each case:

- With a replica count above 1, a sole voter queries every node of the map, because a peer that was cut off during the growth has old placements however promptly it stores them.
  The price is that such a voter also waits for a failed node outside its placement, until it returns or an operator vouches.
- A node stores at once a map that changes a placement of one replica, which covers a rise of the replica count from 1.

With a replica count of 1, querying every node would make each restart depend on the whole cluster. So an old disk that reaches only peers with old maps still leads there.

Without seeds and without a reachable peer, the files are those of a legitimate single node, so no rule can refuse one and start the other.

| Option for that case | Verdict |
|---|---|
| A flag or a command for the first start | Breaks every first start of one node, and does nothing for an old image, which is an ordinary restart. |
| Found only within a day of the certificate's issue | Covers most replacements, but depends on the wall clock, and misses old images too. |
| Detect the fork at the first contact | Built. A cluster's only node issues every map, so a peer with a newer one proves a fork. The node drops the packet, marks its store and stops. |

Clients that reach the node meanwhile still get wrong answers, but the real groups never see its logs.

### What evidence can exist

Take a run in which the single node is stopped and started again, and one in which it is imaged, the cluster grows, and the image starts out of its peers' reach. The node's
files and inputs are the same in both, as are those of a client from before the growth. It must serve in the first, so it serves in the second. Only something written after
the growth, to a place that the image does not replace, can tell them apart. So the remaining work was to write evidence wherever it can survive.

| Old files | Evidence |
|---|---|
| A copy of the node's directory from `cluster init` | The seeds that `--add` writes there. |
| An old `store/` on the same machine, whose operator never copied the new `node.toml` | There was none. The node now writes `learned-seeds` beside the store when its map first lists a peer. |
| An image of the whole machine | None can exist until a peer makes contact. The manual says to delete such images. |

That contact was no proof if the fork had issued at least as many maps as the real cluster, and the real nodes would then have adopted the fork's map. The map's version now rises by 2^32 when a cluster gains
its second node. A fork that grows too, and a cluster that grew under version 1, still lack that proof.

Having `--add` replace the founder's certificate, so that updated clients refuse the image, was only reasoned about: they would also refuse the running founder until its restart.

## Removed nodes

A removed node's ID could not join again, but its certificate still opened links, on which it could fetch the map and forward any request. We considered a
revocation list for TLS. The certificate already proves the ID and the map already lists removed IDs, so the host refuses the ID instead, which also covers renewed
certificates. The node used to learn of its removal from the map, and now gets a notice. `cluster init --add` reused the highest ID once its directory was deleted, and now records it.

Clients, and a node with an empty disk, have no map, and accepted that certificate until the whole authority was replaced, which takes three rolling restarts.

| Option for them; only the last was built | Verdict |
|---|---|
| A revocation list, or removed IDs, in `client.toml` | Released clients refuse unknown fields, and `curl` and browsers would ignore it. |
| Verify `node-N.vatwork` for each learned address | Does nothing for the configured endpoints, which get the token first. |
| Reissue the authority's certificate with the same key, and a name constraint that excludes `node-N.vatwork` | Built. It is ordinary X.509, and no other certificate changes. |

A client still needs the new `ca.pem`: nothing else can tell a client that talks only to the removed node.

## Open gaps of a sole voter on an old disk

Both were found by reading. A lagging peer's map that lacks the later nodes can still release the old voter. And the nodes to wait for are computed once, so removing a failed one does not end the wait.
Both were [fixed later](../bugs/old-sole-voter.md).
