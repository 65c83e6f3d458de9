# Where a spawn without a hint runs

## Unavailable and overloaded shards

Release 0.3 used a plain round robin. With one empty shard of four down, a quarter of the trades hung, and the spawner's full flow queue then slowed it from 1,000 to 121 trades/s.

| Source of the knowledge | Verdict |
|---|---|
| Poll the shards | Its cost grows with the cluster. |
| The cluster map alone | It stops changing when the control group is down, which shares its nodes with shard 1. Kept as a hint: it saves 80 spawners from each losing spawns to find out. |
| Unanswered spawns for each shard | A one-way spawn has no answer, and a tail call's answer goes to a third shard. |
| **A channel without an acknowledgement for its retransmit timeout, and a load figure in every frame** | Chosen. One byte for each frame, no new packet and no new timeout. Retransmissions notice the shard's return. |

The load is the share of the last 200 ms in which the shard ran or had foreground work waiting. So it also rises when other shards take the thread. A shard in which a spawn has waited
for 500 ms, for its module or for disk space, reports 100. A report of overload does not expire, because each expiry would send another spawn to wait there. The spawn that skips such a shard
requests an empty frame instead, at most once a second.

A spawn that is already in the channel stays there: the shard may have started it. So an outage still holds the spawns of its first 400 ms, divided by the number of shards.
