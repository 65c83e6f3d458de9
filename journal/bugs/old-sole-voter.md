# An old disk led a group that had grown

Suspected in `replica-count.md`, and reproduced by a model acting as tester, on real processes.

**Symptom.** A node restarted on a disk from when it was its group's only voter. It led on its old log, and writes that a majority had acknowledged disappeared, even without a partition.
Separately, a sole voter kept waiting for a dead node after that node had been removed.

**Cause.** After 600 ms the node computed, once, a set of nodes to query. That was only the old placement if the old replica count was 1, and only the old map's nodes otherwise.
Three earlier patches had each widened this set for one case.

**Fix.** One rule: a sole voter needs an answer from every node that has not been removed, and the set follows the map. An answer from a node with a newer map counts only once
that map has arrived. Every node records added nodes outside its store. A file that holds its own inode number and creation time shows that the whole directory is a copy, and no replica then leads alone.

**Cost.** A restarted sole voter waits while any other node is down, until that node is removed or an operator vouches. That includes the survivor of a forced recovery, until its group has grown. A one-node cluster that moves to another disk needs `vouch` once.

## The block-level image

**The node cannot know.** A block-level image of a one-node cluster, started after the growth with no reachable peer, reads the same bytes and receives the same packets as that cluster after a power failure.
Any rule that stops the first makes every restart of a one-node cluster wait for an operator. The node stops at the first packet of a real peer.

A second model checked this argument by reading, and agrees. The growth can only be learned from the disk, which the image replaces; from the network, which is silent;
or from the configuration, which is `seeds`. The age of the image or a new boot of the machine also follow a power failure. A device's or machine's identity would detect an image on other hardware, but not one that is restored in place.

**So the clients must differ.** Only a credential that was issued after the growth separates the two histories for every client, `curl` included.

| Option | Verdict |
|---|---|
| Revoke every token when the second node starts | A machine that boots would lock out every client and the operator. |
| Let nodes join, and place no replica until the old tokens have been rotated | No downtime, but each token needs a mark, and a cluster of three nodes would look replicated while it is not. |
| `cluster init --add` revokes | It runs offline, often long before the machine exists. |
| One commit revokes the tokens and creates the new one | An image from between that commit and the storing of the map would lead alone, and accept the new token. |
| **`cluster grow`: one commit adds the waiting node and revokes every token; a later one, authorized by the node's key, creates the next** | Built. It reuses the token renewal of `cluster recover`, and changes nothing while no node waits. |

The rule depends on the map, not on the founders: the sole survivor of a forced recovery is in the same position, so its replacements need the command too.
`fork.rs` stays, because the image still leads and appends entries, which must never reach the real groups.

**What remains.** A client that keeps a revoked token, and reaches only the image, is served by it. A cluster that grew under an earlier release shares its old tokens with such images until
an operator rotates them. Revoking them at the upgrade would stop all traffic, and the image usually holds the old binary, which no rule of ours can change.

**The first `cluster grow` sent its request once.** A node without a control leader drops a request and later resets the route, so the command hung for its whole timeout
if it ran within a second of a restart, which is how an interrupted growth is continued. Two of twelve runs with random kills showed it. The admission is idempotent, and now takes the client's resending path.

## Tests

`image_from_any_time_of_the_growth_does_not_serve_a_token_of_the_grown_cluster`, `isolated_disk_from_before_a_higher_replica_count_does_not_lead` and `isolated_copy_of_a_sole_founder_without_seeds_does_not_lead` in `crates/host/tests/cluster/replica_count.rs`;
`known/old_sole_voter_leads`, `known/old_sole_voter_replaces_majority` and `known/removed_node_blocks_sole_voter`.

## Examined again for 0.5

A model acting as tester showed both remaining cases on real processes (`admitted/block_image_acknowledges_writes`). Both are still open.

**A revoked token that reaches only the image has no fix that keeps unattended restarts.** Take two histories. In one, a one-node cluster stops and restarts. In the other it stops, its disk is imaged, it grows, and the image starts with no link to the
other nodes. The node reads the same bytes, and gets the same request with the same token. So it either serves both, or refuses every restart of a one-node cluster. The revocation happened after the image, so it cannot be in it.
We first claimed that it has no fix at all, which a [review](changed-tests-of-0.5.md) refuted. Requiring `cluster vouch` at each start of a sole voter would end the loss, but a one-node cluster would then be unavailable after
every restart until an operator acts. That is not built. The script's `--old-token` case is an expected failure.

**A cluster that grew under 0.3 has a fix, which is not built.** If the image starts with a newer binary, that binary sees a one-node store from before 0.4. It can treat that as a copy, and wait for `cluster vouch`.
Every one-node cluster that upgrades from 0.3 or earlier would need that command once, as would about twenty tests of such upgrades. An image that also holds the old binary is beyond any rule. Rotating the tokens from before the growth ends the case.
