# Automatic placement

[Release 0.5 changed](placement-convergence.md) the evidence, the pacing and the shedding.

## Problem

A `settlement` trade takes eight sequential commits if its components are spread, and one if its market is in one shard: [45 against 3.4 ms](trading-day-runs.md).
Only a hint at spawn time gave the second. Who talks to whom is rarely known then, and it changes.

A model of the obvious policy had two defects. It moved a component whenever another shard had 1.5 times its local messages, and so never stopped if the parties were unrelated.
And it reached only 95% of local trades, which leaves a p99 as it is.

## Design

`crates/placement` has no I/O. Each leader samples up to 2,048 ends of messages in a round of about 500 ms. An unsampled one costs a counter and a multiplication. A profile has a fixed size,
and a shard keeps at most 16,384. The only communication is two numbers in frames that flow anyway, and one empty frame to a shard that is about to get load.

| Decision | Instead of | Why |
|---|---|---|
| Evidence is rounds and distinct peers, and decays by rounds with a sample | Messages that decay with time | An account that trades once in 15 s must move after two or three trades, and 40 subscriptions in a burst are one fact. Evidence that decays with time stays small, so chance would move rare components for ever. |
| Chance is the destination's share of all of the shard's traffic | 1 in the number of shards | During set-up everything talks to the hub. That is evidence about no component. |
| Counts by shard | By peer | An account talks to 40 contracts, none of them often. |
| A move is proposed only in a round with a peer in the destination, and dropped if that peer has arrived | A coin | Two components that talk would swap. A coin halves the chances of a rare one. |
| A short-lived child counts as its spawner | A profile for each | It is gone before it could move, and it starts beside its spawner. |
| A session that would not follow counts as a local peer | Ignoring sessions, or counting remote ones too | A move triples such a client's commits. If only remote sessions counted, the component would return and leave for ever. |
| Load is the time of slices, and of waiting for the thread | The thread's CPU time | Batching makes commits fill whatever time is free, so the busiest market would be refused its last accounts. This was reasoned, not measured. |
| No move while any shard is known to be down | Checking the component's reference tree | A host knows only its children in the tree. |

## Variants, on simulated clusters

`cargo test -p vatwork-placement --release -- --ignored --nocapture` prints the figures of the final policy; `SEED` varies them. The clusters have the call graphs of the benchmarks, 13 markets or 3,000 components, and moves
that take 20 ms (50 in the first row). Each row adds to the one above, with seed 1. Shares are of the operations that stay in one shard, from 170 to 180 s. Moves are those from 360 to 480 s.

| Variant | Markets: 80 shards; 6 | Chains of 5: 80; 6 | Late moves on 80: ring; sparse graph; markets with unrelated parties | Unrelated Zipf parties, 80 shards |
|---|---|---|---|---|
| A gain of 15% plus 2.5 deviations | 84%; 91% on 12 | 56%; 36% on 12 | 788; not run; 282, all from 600 to 900 s | Stay spread |
| A gain of 5%, and a surprising round forgets | 100%; 95% | 45%; 57% | 2,677; 3,426; 737 | **77% in one shard** |
| The gain rises from 0 to 30% in 240 s, and a sent message counts 0.6 | 100%; 100% | 100%; 87% | 1,776; 712; 107 | **76% in one shard** |
| From 10 to 35%, and a series of moves raises it and doubles the stay | **84%**; 99% | 96%; 72% | 1; 8; 6 | Stay spread |
| **Groups merge** | 100%; 100% | 100%; 99% | 86; 57; 16 | Stay spread |

- **The wrong guess was that one threshold could do both.** A threshold that ends moves also leaves the busiest market in two parts. With its contracts in one shard and its accounts in another, for example, a component
  gains only 14 to 33% by moving. Two other sets of constants left that state too (83 to 84%). A threshold low enough to undo it lets the hottest components of unrelated traffic gather, and then attract all others. A group's gain has no such
  local term, so merging groups solved it.
- In a chain, the component at a boundary has a tie. Counting sent messages less breaks it, but moves a ring around for ever. The doubling stay ends that.
- The first limit on components was twice the mean of the known reports. A spoke knows only the hub's, so a star still put all 3,000 in one shard. Now shards without a report count like one's own, and the star ends at 1,030.

With seeds 1 to 3, the final policy has 99.0 to 99.3% of trades local on 80 shards from 50 to 60 s, and 88% with 10% across markets, where 90% is the optimum. It takes about 4,100 moves for 3,100 components. With every trade
across markets, 60% of the messages are local. After all accounts have changed their market, 85% of trades are local within 180 s, and 90% within 480 s.

What remains:

- On graphs without clusters, moves become rare but do not end within 8 minutes: 0.5 to 1 a second among 3,000 components. Most still gain.
- On 6 shards, unrelated Zipf parties gathered in one of three seeds: 65% of the messages in one shard, up to the limit of 1,024 components.
- In `lifecycle`, a seller has another hub than its buyer in seven of eight trades. So at most 56% of the messages can be local, unless all hubs share a shard.

## On 80 machines

The machines and the spread and `near` figures are those of [an earlier comparison](where-the-time-goes.md), so they are other VMs and an older build. Each column is **one run**, at scale 1 and 25,000 messages/s, and the checker passed in each.
The automatic runs used `--automatic-placement on --settle`, and precede the last four changes of the next section.

| `settlement` | Spread | `near` | Automatic | `near`, 10% across markets | Automatic, 10% | Automatic, 100% |
|---|---|---|---|---|---|---|
| Traffic before the measured period, s | | | 160 | | 180 | 60 |
| Components' messages that are local | | | 99.96% | | 95% | 51% |
| A trade's median; a single call's, ms | 41; 5.7 | 6.4; 5.6 | 6.3; 5.6 | 6.1 | 7.0; 5.8 | 36; 7.9 |
| Trades' worst 1 s p99: in the upgrade; before it | 159; 136 | 36; 30 | **217**; 20 | 45; 151 | **267**; 43 | 128; 164 |
| Waiters resubscribed, s | 10.2 | 12.2 | 8.4 | 7.3 | **21.0** | 12.3 |
| CPU per message, µs | 1,020 | 610 | 593 | | 599 | 924 |
| Moves in the measured period, per second | | | 0.2 | | 2.7 | 66 |

| Seconds of traffic, no trades across markets | 10 | 30 | 50 | 70 | 100 | 130 | 160 |
|---|---|---|---|---|---|---|---|
| Moves in the last 10 s | 1,028 | 1,269 | 1,038 | 440 | 82 | 15 | 9 |
| Local messages | 9% | 47% | 86% | 96% | 99.4% | 99.8% | 99.9% |
| Trades' median; p99, ms | 39; 166 | 27; 72 | 8.9; 66 | 7.5; 44 | 6.6; 25 | 6.2; 18 | 6.1; 17 |

**The median reaches that of `near`, and 1.3 times a single call's within 60 s. The worst p99 in the upgrade was not shown to.** The 217 ms are one stall of about 270 ms at the end of the clean-up, which no node logged; in the
other seconds of the upgrade, the p99 of all calls was 17 to 32 ms. In the run with 10%, a market shared the hub's shard, which probably also doubled the storm. The run with 100% was still converging, and one node was paused during that.
No spread run had 10% or 100% across markets, and no run lost a machine in its measured period. So it is not established that no case is slower than spread.

One case was slower. When a contract terminates, its 200 waiters each flush about 80 watches, in one thread, and after moves through 80 homes. Single calls then waited up to 0.5, 1.9 and 3.2 s in the three runs, against 0.14 s spread
and 0.2 s with `near`. The probes to one shard have since been grouped, which has not been measured on these machines.

`lifecycle` at 1,000 trades/s had a median of 16 ms after 30 s, against 19 ms spread, with 46% of the messages local instead of 27%, and 20% less CPU time. It was still converging. At 10,000 trades/s hardly anything moved, presumably
because the hubs' shards were above the ceiling, and the median was 79 against 73 ms.

## Found on real nodes

- With a fixed timeout of 250 ms, a starved machine whose commits took 200 ms aborted 793 of 858 moves, and paused a component each time. A move now gets twice the duration of the shard's previous one, up to 1 s.
- One move at a time was 1 to 2 a second for each shard at 30 ms a commit. A long queue now gets up to four at once.
- Starting a short-lived child beside a spawner that awaits it, even if two other parties share a shard, would save two commits. It was removed unmeasured: the overload test of a hot account failed with it, and hubs are what limits `lifecycle`.
- After growth from 3 nodes to 8, one node led two shards and another none, since they had no shard in common. The planner now moves a leading replica to such a node. Its first version and the balancing of replicas undid each other beside a dedicated shard.
- On 80 machines, the rate of moves set the time to converge, and the moves did not raise the trades' p99. The rest after a move fell from twice its duration to once.
- A market never left the hub's shard. The hub had talked to it during set-up, so the group included the hub's load and looked too large. A group's size now excludes large members that cannot move.
- On a machine short of CPU, three shards were all about 50% busy or more, and none accepted a component, although local messages would have relieved them. The ceiling now rises with the source's load.
- A requested move into a draining shard succeeded, so a component that moves itself kept a drain from ending. It is refused now.

## Pins and drains

A named deployment must know its shard before it spawns, so it always used `Placement::Shard`, which now pins. `InitialShard` is the same without the pin. Components of earlier releases have no record of their placement, and are not pinned.

`drain-shard` runs in the command and not in the kernel. Its only state is the flag in the cluster map, so it is resumable, and the operator sees and accepts the pauses. It gives each source's components to one destination
while that has room, because a round robin would split every market.

## The default

It was turned on after two independent tests under load: 30,000 mostly requested moves with 180 faults, and 9,700 automatic ones with 102 kills, pauses and partitions. Neither saw a wrong answer.
They found what it costs: a moved component's ordered timers also depend on its home, and for a while on its former host. That delays a deadline in an outage, and never runs one early.

The first run of all tests with it on failed seven that grow a cluster from one node. The second node got a shard with two replicas, which stopped for good when that node did.
A shard is now added only once there are as many nodes as replicas.
