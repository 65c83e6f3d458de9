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

## Forced recovery

The audit forced a replica that lacked one exchange with another shard. Both shards then reported that they were
serving, and lost messages that they acknowledged afterwards.

We considered resynchronising the channel. Cursors are easy, but reference counts, resolvers and funds that moved in the
lost commits are not. So the shard applies the backup's test for a consistent cut to each of its channels, and serves
only if all pass. The kernel learns of the recovery from the Raft term, which the command raises by 2^32.

The first version reported conflicts that did not exist, because it read a table that a kernel loads only when it
starts serving. The test that expects a refusal passed; the one that expects service did not.
