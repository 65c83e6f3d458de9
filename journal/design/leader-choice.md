# Which voter leads

## Problem

[A starved node](starved-leaders.md) handed all its shards to the least starved voter, whatever its load, and nothing undid that for at least 90 s.
On 80 machines, 7 to 22 nodes led three shards each. [Calls stalled](../bugs/leaders-gather-on-one-node.md) where those were busy.

## Options

The first three were run on 80 machines, with 0.4's placement.

| Option | Result |
|---|---|
| A successor must lead fewer than two shards | 27,643 refusals. One to three nodes still led three shards. |
| Also, a node with three shards fails back within 2 s | 0; 0; 52,829 refusals. In the bad run, two shards saturated a worker. |
| A node keeps only its own shard | The worst: 152,931 refusals, and a market on a machine with 35 to 45% of steal time. |
| The control group balances by reported load | Reasoned only. It acts every 15 s, and changes the preferred leaders, which failback would then have to follow. |
| Each leader compares the expected delay on each voter | Built |

Counts of shards cannot work, because one market is up to half of a worker, and over half of the shards are idle.

## The rule

Each follower with a [load](worker-load.md) of 3% or more tells its leader every 450 ms. That is a message and not a header field, because a node's workers differ.
`crates/host/src/leader_choice.rs` computes for each voter

    delay = (1 + lost share / 70%)³ / ((1 − load without the shard) × (1 − load with it))

The denominator gives what the shard adds to the waiting time of *all* calls on a worker. So a transfer that lowers it lowers the total, and no other leader's decision undoes it.
A shard moves if its delay falls by a factor of 1.25, for one of two reasons:

| Reason | Further conditions |
|---|---|
| `Starvation` | The node loses 7% plus 1.25 times the successor's peak. |
| `Load` | The loads alone give that gain, and the successor's machine does not cancel it. The shard causes 5%, or the worker has 70%. No leadership has arrived or left for 3 s. The shard is not dedicated, stays in the primary domain, and avoids a dedicated shard's node. |

| Against needless transfers | Why |
|---|---|
| A new leader keeps its shard for 1 s | It has no reports yet, and its own load does not show the shard. |
| Whatever exceeds a follower's load counts as the leaderships' | A worker's only shard then never moves for load. Otherwise an underestimate of its part would send it in circles. |
| The shard counts 1.1 times on its successor | Cold caches. It replaces the veto of a CPU-bound node, and yields to a real gain. |
| What a node lost *as a leader* is remembered, and halves in 90 s | Steal time can follow load. Remembering a follower's loss too would exclude a machine long after its neighbour had gone quiet. |
| A shard that has left a worker needs a gain of 2 to do so again, for 30 s and doubling | The estimates have been wrong once. A fixed delay would also keep an overload in place. |
| No failback to a worker whose other shards have 10 points more load | The rule would hand the shard back. |
| No failback of an active shard after starvation, on a node with one worker thread | It gains nothing. With several threads it relieves the event loop, which no worker's load shows. |

Forced transfers (shutdown, removal, a stalled disk) and elections still go by rank, because they must not wait for figures. The rule corrects them 3 s later.

## What the records showed

Three runs of the earlier code on 80 machines, in windows of 2 s. This table is from the run without moves.

| Stolen share of a leader's machine, % | Under 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| An entry waits for its proposal and commit: median, ms | 2.8 | 3.3 | 4.2 | 5.8 | 6.9 | 10.4 |
| Windows | 483 | 80 | 25 | 6 | 3 | 2 |

- Steal time caused 223 of 225 records of `node is starved`. It came in episodes of 20 to 60 s. So its share is now averaged over 4 s instead of 1.2.
- The tolerated share is now 18% instead of 25%, with which the formula fits that table. A leader leaves from 25%, where it is 1.5 times slower.
- The transfer of a busy shard took 9 to 43 ms. Its successor's load was up to twice as high for about 0.2 s.

## The first version on 80 machines

Two default `settlement` runs, together with the other changes of this release, had no refusal, and a worst p99 of trades of 59 and 54 ms, against 358 before. **This rule's own gain was not separated.**
They had 61 and 69 transfers, nearly all in the set-up and the settling. The records showed three mistakes, whose corrections were then tested only in the simulator:

| Seen | Correction |
|---|---|
| A node that lost 50 to 58% kept a shard for 10 s beside a follower that lost 33%. Its stalls coincide with the slowest call, of 636 ms. | The margin was still twice the follower's peak, and the slowness was linear. The commit time was 2.4 times as long at a stolen share of 35%, and 3.6 times at 43%. |
| A shard that moved to a slow node for load came back within 70 ms, twice. | The new leader took its followers for idle. It now waits for 1 s. |
| Every market has a sweep throughout a hub's upgrade, and a shard with sweeps needed twice the loss to move. | Removed, because a transfer costs less than a few seconds on a slow machine. |

In the last 70 s, 9 and 12% of the deliveries ran on a leader with a stolen share over 20% or a commit time over 6 ms. For 6 and 4 of those points, no other voter was both less stolen and idle.
Often both followers lost 50 to 75%, which doubles the commit time of a healthy leader. **That needs a move of replicas,** which the control group does not make for steal time.

## Wrong guesses

- **A follower looks healthier than a leader.** Not on these machines: nodes that had handed everything over mostly showed as high a stolen share as before, or a higher one. Earlier machines did throttle under load, so the test keeps that case.
- **Elections gather the leaders, 3 to 110 in a run.** The runs with their logs had 1, 7 and at least 15. All 15 of one run were the nodes' shutdown at its end. Up to 30 s after the measurement began, the other two runs had one event:
  a node whose main thread did not run for 113 ms lost its two groups, as it should. The failure detector is unchanged. In a later run with 11, none was in that period either. The logs of the earlier runs were not examined.

## In the simulator

`crates/host/tests/cluster/leader_balance.rs` has three partitions, uneven loads, and steal time that follows load.

| | Before | After |
|---|---|---|
| Leaderships gathered by handovers and elections: the busiest worker, 12 to 27 s after the load rose | 92% | At most 70%, and then at most 55% |
| A busy shard on a slow machine, beside busy voters: the highest demand | 79% | At most 60%, with no transfer in 60 s |
| Every machine is slow only while it leads: transfers of nine shards in 90 s | 24 | 5 with the first version; the limit is 9 |
| Two busy shards, and only slow followers: transfers in 25 s, without and with the new leader's wait of 1 s | 12 | 3 |

## Costs

A loaded follower sends two more messages a second for each shard. A slow leader now stays if every follower is too busy, and a busy shard can stay away from its preferred node.
A transfer for load does not count that the shard's work takes longer on a slower machine: in that last test, it ended at 84% on the slow node, against 91% before.
The rule moves one shard at a time, so it does not find a swap of two.
