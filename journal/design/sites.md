# Several sites

## Problem

Failure domains existed, but three things were missing for sites that are 20 ms apart.

- Leaders were balanced over all nodes, so most messages between shards crossed sites, on top of each commit's round trip.
- A group counted as spread once it had a replica in every domain. 3 + 1 + 1 passed that test, and stops when the first domain is lost.
  The control group took five voters wherever there were five nodes, even on 4 + 1 + 1 nodes, where three would have tolerated each domain's loss.
- Nothing told an operator that two domains tolerate the loss of only the smaller one.

## Design

**Invariant.** A replica's *domain cost* is the number of its group's other members in its domain, and then whether that domain is not the primary one.
Spreading lowers the cost, balancing never raises it, and only a repair may. So the placement converges, to 2 + 2 + 1 with two in the primary domain.

The primary domain is one more element of the cluster map. It has no mechanism of its own: it is the first key of the choices that existed.

| Choice | Change |
|---|---|
| Preferred leader, the control group's and dedicated shards' included | A voter in the primary domain, then the least load |
| Successor, and the target of a handover | The same. The control group now has a successor too |
| Failback | None: it follows the preferred leader, with its doubling delay, so a site that flaps does not take the leaders each time |
| Starved leader | Yields within the primary domain if that has another eligible voter |
| Balancing | With one replica in the primary domain no leader can move, so that replica moves with its load |

**Trace.** Nodes 4 to 6 are primary, and a shard is on {1, 2, 4, 5, 7} with leader 4. The site is lost. After 134 ms nodes 1, 2 and 7 suspect it, and at 180 ms one leads.
After 20 s, repairs replace 4 and 5 by 3 and 8, and `cluster status` warns about the site that now has three. The primary site returns: spreading moves two replicas to it,
the preferred leader follows the first, and failback hands over 4 s later.

| Option | Verdict |
|---|---|
| No repair while a whole domain is down | Reasoned only. It saves copying the data twice, but leaves three voters of five, so any node's loss stops its shards. |
| A priority in Raft's elections | Reasoned only. The newest log must win anyway, and the successor's handover follows within 300 ms. |
| Three replicas in the primary domain, for local commits | Its loss would lose commits. |

## Measurements

In the simulator (`crates/host/tests/cluster/sites.rs`): 3 × 3 nodes, 6 shards, 20 ms between sites and 1 ms within one, syncs of 1 ms, spare voters batched,
600 calls a second. Latencies are in simulated milliseconds, median / longest, and the worst of nine seeds. No call was lost, repeated or reordered.

| Lost site | Client's site | Before | At the loss | During the repair | At the return | Elections |
|---|---|---|---|---|---|---|
| One of the other two | Primary | 28 / 34 | 28 / 69 | 26 / 34 | 28 / 55 | 0 |
| Primary | Another | 47 / 53 | 29 / 301 | 28 / 123 | 47 / 161 | 15 in 7 groups, before the return |
| Primary, cut off for 5 s | Another | | 31 / 326 | No repair | 43 / 147 | |
| One primary node | Primary | | 28 / 265 | | | |

A commit takes 22 ms; the rest of the 28 is the wait for the pipeline. The 69 ms are a late entry, when the lost site had the voter that was not spare.
The planner's tests place 80 shards on 80 nodes: each of the 26 primary nodes leads at most 5.

## What the latency exposed

| Finding | Fix |
|---|---|
| Three survivors split their vote: outages of 490 to 990 ms in 3 of 8 runs. Elections were designed for two survivors. A voter that had given way to a better candidate campaigned again when the request of a third, worse one arrived from another site. | A voter that has given way waits for its timeout. |
| A round trip above 20 ms counted as starvation. A primary site that is further from the others than they are from each other would give its leaderships away. | Only the delay within the node's own domain counts, if it has a peer there. |
| The first version let a starved leader choose among the followers that were healthy enough. That threshold starts at 0%, so the distant followers, which had not stalled at all, always qualified first. | It chooses the follower first, and then waits for the threshold. |

The failure detector already added the round trip to its 100 ms, and caused no election in a steady state.

## The loss of the only site

`scripts/audit site-loss` kills three nodes under `bench lifecycle --stream` at 500 trades a second and 500 accounts, and restores the continuous backup into a new cluster.
On one busy machine, four seeds lost 0.8, 1.2, 1.2 and 2.0 s of commits, and settled their first trade 2.1 to 4.3 s after the loss. The funds, the ledger, the names and the recount were correct each time.
The loss is measured from the newest restored event to the last answer of the cluster, which is polled about five times a second.

In that benchmark the buyer's account appends the event. The contract is the commit point, but it would append one event in its life, so no reordering could be detected.

## On real processes

Another model ran `bench lifecycle` at 100 trades a second on one overloaded machine, without a delay between sites, and once for each row. The checker passed each time, and no deadline was missed.

| Nodes by site | Faults and commands | Longest call |
|---|---|---|
| 2 + 2 + 1 | Each site killed, and paused, for at least 28 s | 1.2 s |
| 4 + 2 + 1, 80 shards | The only primary node killed; another primary domain; a site paused | 1.0 s |
| 2 + 2, three replicas | A third site added, made primary, drained and removed | 1.4 s |
| 3 + 1 + 1, then 3 + 2 + 1 | The primary site wiped; another killed, and one of its nodes removed | 0.3 s |

- `a@east b@East c@west` counted as three domains, which hid the warning about the site's loss. `cluster status` now names such a pair, and `cluster init` refuses an empty domain.
- A primary domain of one starved node led only about half of the 80 shards, and handed 33 of them to one follower at once.
- A new leader of the control group starts the replacement timeout again, so a repair that moves that leader can pause for 20 s.
