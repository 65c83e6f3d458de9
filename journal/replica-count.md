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

An old copy that starts while it can reach no peer still founds again. Only the first option would close that.

## Removed nodes

A removed node's ID could not join again, but its certificate still opened links, on which it could fetch the map and forward any request. We considered a
revocation list for TLS. The certificate already proves the ID and the map already lists removed IDs, so the host refuses the ID instead, which also covers renewed
certificates. The node used to learn of its removal from the map, and now gets a notice. `cluster init --add` reused the highest ID once its directory was deleted, and now records it.

Clients, and a node with an empty disk, have no map and still accept that certificate. Only a new authority revokes it for them.
