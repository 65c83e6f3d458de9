# Placement converges with one move for each component

## Problem

On 80 machines, 0.4 made 8,600 to 9,700 moves for `settlement`'s 6,000 components, and was still moving after 120 s. It [stalled the hub's shard](../bugs/members-flock-to-hub.md) on the way.
A limit on the rate of arrivals removed most stalls, but left only 79 to 89% of the messages local. The optimum is 95%.

The model in `crates/placement/tests/policy` had shown 4,100 moves for 3,100 components within 60 s. **It lacked the set-up.** It now has that, uneven and shared workers, stolen time, new leaders that lose their policy's state,
offers, and the cost of a move. With the old policy it then made 7,400 to 10,300 moves in 150 s, with 68 to 94% of the messages local, much like the machines. Its seeds vary the skew, the speed of the set-up and the initial shards.
`cargo test -p vatwork-placement --release -- --ignored --nocapture` prints its figures.

## Why components moved twice or late

| Cause | Rule |
|---|---|
| The set-up's evidence attracted members to the hub, and diluted the evidence of their trades for 30 to 50 s. | Evidence falls with the square of a gap that exceeds six of the component's usual ones. |
| An account followed the one contract or counterparty of its first trade. | A destination needs over three contacts, at most two in a round, and its chance counts as at least 15%. So contracts join their registry first, and accounts follow the contracts. |
| The required gain rose from the first sample on. After a long set-up it exceeded the third of a contract's messages that go to its registry, and the market never came together. | A silence restarts the rise. Before the first move it is at most the destination's chance. |
| Shedding took single accounts that were about to follow their traffic, and chased the load of workers: 600 to 2,500 moves. | It balances the components' CPU time, takes only settled groups, and needs 25 s of imbalance and a gain of 1.5% of a thread. The worker's load only limits, and stands in for the CPU time of a new leader. |
| A market gathered beside the hub or another market, and all 240 members left later. | A group that is growing leaves such a shard at once, usually with under 10 members. Its shard defers arrivals meanwhile. |
| A hot market gathered both at its registry and at its busiest account. The parts merged after 16 to 32 s. | The wait is 0.2 s for each member, so the smaller part moves, and early. |
| After a registry had moved, its contracts needed 35 s to outweigh its old shard. | The weight of a frequent peer follows it. |
| All components that had once talked to the hub had its group, so markets could not be told apart. | Membership lapses after 10 s without a local peer. |
| Two components or groups were offered to each other's shards at once. | The destination knows its own offers, and the shard numbers break the tie. |

Agreeing on a destination through labels in the frames was considered and not built: these rules need no communication beyond one more number in the load report, and already reach 1.03 moves for each component.

## Steps, in the model

Each row adds to the one above. The ranges are over six seeds, or 18 where marked. The first three rows ran for 150 s with a slower set-up, and the others for 120 s. Fewer than 5,900 moves means that some components had yet to move.

| Step | Moves | Local messages at the end |
|---|---|---|
| 0.4 | 7,400 to 10,300 | 68 to 94% |
| Token buckets, fresh proposals, evidence with a time constant of 60 s, shedding by CPU time | 1,600 to 5,700 | 29 to 87% |
| No rise of the required gain | 2,000 to 6,400 | 31 to 94% |
| Silence forgets, merges need an inner share, growing groups leave, and a set-up as fast as the real one | 6,000 to 6,800 | 88 to 95% |
| Over three contacts, and lapsing membership | 6,000 to 6,400 | 92 to 95% |
| Merges by size, and a silent hub counts as settled. **The first runs on machines had about this.** | 5,800 to 6,100 | 93 to 95% |
| Forgetting by the usual gap, and only an independent group leaves while it grows (18) | 5,500 to 6,300 | 94 to 95% |
| The set-up also lists accounts in a second registry, so up to 21 registries join the hub. One that has lost its peers leaves (18). | 4,200 to 6,300 | 81 to 95% |
| A small rise before the first move (18) | 5,600 to 6,500 | 90 to 95% |
| Evidence follows a peer (18) | 5,800 to 6,700 | 94 to 95% |
| A least chance of 15% instead of 10%, and 25 s of imbalance (18) | 5,550 to 6,350, and once 6,675 | 94 to 95% |

## On 80 machines

`settlement --cross-market 0.1 --settle 120`, before the last five rows. The build also had the new choice of leaders, the bounded share of transfers, the paced relays and the new window, so the latencies are not this change's alone.

| | Before | Two runs after | `near`, before |
|---|---|---|---|
| Moves while settling | 8,606 | 6,053; 5,961 | 0 |
| Local messages after 70 s; after 120 s | 63%; 86% | 93 and 94%; 95% | 95% |
| Refusals | 38,657 | 0 | 0 |
| The slowest call, ms | 5,136 | 636; 294 | 168 |
| Trades' median; their worst p99 in the upgrade, ms | 7.9; 358 | 6.2 and 7.2; 59 and 54 | 8.1; 47 |

In the first run, 25 shards got 234 to 240 components each, and none of them was the hub's. 97% of the moves were for a component's own traffic, and none for load.

Both slowest calls coincided with a stall of one shard, which in the first run had logged slow steps of 50 to 110 ms. Contracts are referenced from most shards, so about 20 moves then waited for that shard with their components stopped,
until it answered or their timeout of 250 ms. A trade can meet the stall and then such a pause. A shorter timeout would save at most 150 ms, and abort more moves on slow machines. It was not tried.

## What failed

- **A time constant for the evidence.** With 60 s, or with a bound on the weight, rarely used components never had enough evidence to stay put. With every trade across markets, 650 moved in the last 120 s of the survey, against 84 before and 27 now.
- **Counting rounds instead of time for the rise,** to hasten the Zipf tail, gained at most 0.4 points of local messages after 120 s, for 50 to 280 more moves.
- **Deferring all arrivals while a group waits to leave** deadlocked three shards whose groups were bound for each other. A shard now defers only while its group makes progress.
- **The first members of a moving group** looked like a growing group, or like one that its source attracts, and went on to other shards. One market ended in nine.
- **We expected the test against chance to keep members from a hub.** A source cannot tell: with one contact a round, the hub is a small share of its traffic. The count of contacts does it.

## Costs and what remains

- Arrivals are slower where one shard is the destination of all. A star of 3,000 has 46% of its messages local in the first 50 s, against 62%, and the same in the end. A saturated shard sheds about four escrows a second.
- A graph without clusters ends with 39% local on 80 shards, against 41%. Markets whose counterparties are unrelated still make two moves a second after eight minutes, against 0.2, and gain from them.
- An account that trades once in 30 s needs two trades, so 2 to 7 components a second still move after 120 s, by the skew.
- In one of 18 seeds, the two busiest markets, which trade with each other, stayed in one shard.
- With `--cross-market 1` on 80 machines, 50 components a second were still moving during the upgrade, at the same rate as before it. The storm took 10.4 s, against 5.5 s with placement off; the hub's worker delivered half as much in the same CPU time.
  Every move involves the hub's shard, whose objects the members hold, but that was not measured. Starting no move while a peer is saturated might help. That run also shed 81 components soon after the storm, when three reviews could span only 8 s.
- The ceiling of 60% is above the 45 to 50% of the busiest market's worker, on purpose. A market that is refused its last members costs its worker more than a whole one.
