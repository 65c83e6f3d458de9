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

With one empty shard of four down, all 1,000 trades/s now settle, in two runs. Their median was 13 to 20 and 16 to 39 ms, against 17 to 35 ms in a run without the outage beside the second
(development build, busy machine). It rises within a minute with or without the outage, as more children leave the spawner's shard. Why that shard's load grows was not profiled.

## Short-lived children

A hub spawns a contract, waits for its root and calls it; the contract then locks two accounts. Counted along that path, the result needs seven sequential commits if the contract is in a
third shard, seven if it is beside one account, and three if it is beside the hub. A spawn's result cannot be pipelined, so the first call is never known when the shard is chosen.

The kernel cannot see at a spawn whether the child will exit, and 6,000 accounts with a reference to their hub must not join it.

| Rule | Verdict |
|---|---|
| Beside the parties while their shard is not busy | Packs the accounts of an idle cluster. |
| While that shard has fewer than K instances of the module | Packs any population below K, and needs each peer's count for each module. |
| While its instances are fewer than its recent exits (Little's law) | A shard that never gets a spawn never reports room, so it needs queries. |
| Two credits for each exit, one for each spawn | Accounts with churn converge on one shard. So only exits within 10 s count. |
| **A score for each module in the spawner's shard: +5 for an early exit, -4 for a spawn** | Chosen. Reports ride on existing frames. Long-lived modules spread from their first instance, and at most 256 are misplaced if a module stops exiting. |

A fixed threshold for "busy" would turn the rule off when the whole cluster is at its peak, where it saves most. So a party's shard is compared with the one in turn, and may be 25 points busier.
That margin was not tuned. Short-lived children have turns of their own, since with one counter seven contracts for each account would give all accounts to one of eight shards.

`vatwork bench lifecycle`, 80 nodes with 80 shards on 12 CPUs, 8 hubs, no upgrades, alternating. The first pair nearly saturated those CPUs.

| Seed, trades/s | Median, ms: spread, then beside the parties | Worst 1 s p99, ms | Packets per trade | CPU per trade, ms | Busiest node over the mean |
|---|---|---|---|---|---|
| 1, 400 | 218; 33 | 536; 370 | 46; 39 | 19.8; 17.4 | |
| 2, 200 | 26.0; 7.6 | 92; 18 | 75; 52 | 36.1; 22.8 | 2.1; 3.5 |
| 3, 200 | 33.7; 8.0 | 86; 21 | 72; 50 | 37.9; 25.4 | 2.0; 3.3 |

The busiest node used 0.17 to 0.19 cores either way: the ratio rises because the others do less.

The first guess was that the references in the arguments matter, and the spawner does not. That variant had a median of 136 ms with seed 1. On 10 nodes with 80 shards at 700 trades/s,
the three had 234 (spread), 207 (arguments only) and 106 ms. So the spawner is a party, and wins a tie. One hub at 1,200 trades/s on six nodes gained little, 80 against 69 ms,
presumably because its shard is busy and most children leave it. A dedicated hub was tested for placement, but its timed runs were starved of CPU.

A module whose instances are over four fifths short-lived also packs the long-lived rest, up to the margin of load. Give those another module, or a shard.

## `Placement::Near`

`start` used to import every slot of its request, and a component's names are consecutive. The child could therefore have guessed the name of the reference that it was placed near.
Only the slots of its arguments get names now. `Near` ignores load and availability, because a market that is split once stays split.

`vatwork bench settlement --nodes 12 --scale 0.2`, alternating, at 3,000, 2,000 and 2,000 messages/s. The last two pairs shared their CPUs with other work.

| | `--placement any` | `near` |
|---|---|---|
| Trades' median, ms | 77; 78; 30 | 5.5; 5.2; 5.3 |
| The same over a single call's | 6.9; 7.0; 7.9 | 1.19; 1.18; 1.18 |
| Packets per message | 2.6; 2.8; 4.4 | 1.7; 2.2; 2.2 |
| CPU per message, µs | 1,343; 1,772; 2,551 | 1,213; 1,826; 2,046 |
