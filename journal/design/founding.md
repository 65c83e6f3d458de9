# Losses beyond a group's tolerance

## All founders wiped

Founders confirmed to each other that their group had no history. Wiped together, they created it again, issued the
old names, and reused sequence numbers that other shards took for duplicates. The rejected options were only reasoned
about.

| Option | Verdict |
|---|---|
| Found kernel shards only from a committed map, and the control group only after 16 witnesses | Built. One surviving witness makes every such group wait. |
| Ask every founder | One missing machine of 1,000 would block the whole cluster. A majority is not enough: 3 of 5 can be the wiped ones. |
| A marker file beside the store | Built. It covers deleted stores, in a single node too, but not a fresh copy of the directory. |
| An explicit command that founds the cluster | It would always wait, at the price of one more step in every deployment. |
| A random generation for each new shard | Epochs would take 9 bytes instead of 1, several times in each row. |
| A random first epoch below 2^28 | Built, for complete reinstallations. An epoch takes 4 bytes, and 5 in a key. We did not measure that cost. |

The last is probabilistic: two lives with 100 leader changes each overlap once in 1.3 million.

## A founder that never starts

Those rules made one missing machine block a new cluster: all of it if the machine was a witness, and otherwise its own
shards, into which spawns were still placed. A majority of founders is not enough by itself. Had A and C formed the group, then
a wiped A and a late B would form it again. That needs a node that has forgotten something, so the question is who can prove
that it has not. The rejected options were only reasoned about.

| Option | Verdict |
|---|---|
| Abandon the shard, as for an added one | Leaves a gap in the IDs, and a restore needs every ID of its archive. |
| The controller names other founders | The first ones may have elected a leader that it has not heard of. |
| A marker from `cluster init`, deleted at the first start | Replacing a machine copies the original directory, marker included. |
| The control group records each node's first boot ID, and no process founds a shard before it has asked | Built. The first process has forgotten nothing, so plain Raft is safe for it. Later ones keep the old rule. |
| Any 16 of 20 witnesses, if the others are down | Built. It takes as many wiped witnesses as before to form the control group again. |
| Three quarters of the witnesses | Four wiped nodes of five would form a second cluster. |

Nobody can give that proof to the control group's own founders, so they wait, say for whom, and accept `cluster vouch`.
With one of 80 machines missing, that is 3 cases in 80.

## Forced recovery

The audit forced a replica that lacked one exchange with another shard. Both shards then reported that they were
serving, and lost messages that they acknowledged afterwards.

We considered resynchronising the channel. Cursors are easy, but reference counts, resolvers and funds that moved in the
lost commits are not. So the shard applies the backup's test for a consistent cut to each of its channels, and serves
only if all pass. The kernel learns of the recovery from the Raft term, which the command raises by 2^32.

The first version reported conflicts that did not exist, because it read a table that a kernel loads only when it
starts serving. The test that expects a refusal passed; the one that expects service did not.

## Details as of 0.4

| A founder that has not started | Result |
|---|---|
| Is not a founder of the control group, and 16 witnesses have answered | Its shards form without it after 10 s. It is then replaced like a failed node, or joins when it starts. |
| Is one, or the cluster has fewer than 18 founders | `cluster status` names it for shard 0. Start it, or [vouch](../../docs/deployment.md#on-several-machines) for each node that waits for it. Each needs its own permit. |
| Shares a shard with a node that restarted during those 10 s | The same, for that shard. |

A node that is not a founder joins when it starts, through a founder. A node that restarts with
another address announces it in the same way, and its peers pass the address on without the control group. The control group's
nodes keep contacting every node that is down, so one that knows no current address rejoins too. A node with an empty disk serves nothing until it has
heard from a peer, and each of its groups adds it again as a new learner.
