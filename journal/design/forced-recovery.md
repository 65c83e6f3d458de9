# Forced recovery is decided once

## The problem

In 0.3 any node could force any shard, and the old voters stayed members. When two histories met, they were ranked by counters that could tie,
and by a map that could itself fork. Twelve fixes had added serial ranges, priorities, fences, recorded counts, map reissue and repeated revocations. Seven known
issues still lost confirmed writes, and at least two of them were regressions of those fixes. Each fix ordered histories after both had acknowledged writes, which is too late
for one of them.

## The rule

Lost nodes are removed first, the shard is frozen, the leases of the lost nodes expire, and the control group names one survivor.
[Replication](../../docs/replication.md#forced-recovery) has the steps.

## Who grants a lease

Two cut-off voters receive the same packets as two voters whose third has died. Only a time limit can stop the first pair without knowing which case it is.

| Grantor | A control outage | Lost nodes that still serve | Verdict |
|---|---|---|---|
| Nobody, as in 0.3 | Costs nothing | Any majority of the shard | The model fails in 10 steps. |
| The control leader, for 300 s | Stops all traffic after 300 s, and any restarted node at once | A control majority | Rejected: three nodes of 80 would stop the cluster, and each recovery would take 300 s. |
| Any peer | Costs nothing | Any two nodes | The model fails: the lost voters renew each other. |
| A majority of all nodes | Costs nothing | A majority of all nodes | Rejected: three dead nodes that nobody removed would stop a healthy cluster of three, and each of 1,000 nodes would contact 500. |
| **A majority of the control group's nodes, or of 15 sampled nodes** | Costs nothing while 8 of the 15 run | Either majority | Chosen. |

A grant is only an answer from a node that has not removed the requester, so it needs no commit. Since an outage no longer ends leases, they can be short: 24 s, and a wait of 30 s.
The check runs once in each tick of 150 ms, so no message pays for it.
A peer passes on the remainder of its lease. Otherwise a leader that reaches only its followers would stop a shard that 0.3 kept serving.

| How a renewal reaches a node | Result |
|---|---|
| It asks the control group's nodes every 6 s | Built first. Each of those had a connection to every node: 11 of 12 in the test of idle cost, whose limit is 8. |
| It asks its gossip neighbours every 2 s | Not built. Each hop ages the lease by 2 s, and 1,000 nodes are 10 hops deep. |
| **Its neighbours answer one request again at each of their renewals** | Chosen. It uses the existing links, and adds about one packet a second. |

The price is a second way to have a separate cluster: with at least seven nodes, a majority of them can lack a control majority. The plan warns of both.

## What the model found

`crates/replication/tests/forced_recovery_model` has four nodes, any partition, one restart on the current or the initial disk, and up to two recoveries. The complete rules pass in
about 140,000 states for one recovery, 8,000 for a revocation and 6,000 for concurrent plans. Each of 14 weakened rules fails, and so do the two dropped assumptions that the limits state.

- **A wrong guess: a boot ID identifies the chosen process.** A survivor is chosen, pauses before it forces itself, is declared lost with another node, and resumes. It then forces itself, which ends the wait
  that its pause had started, and the two grant each other a lease. So the choice names a run ID, which a long pause changes too.
- **A lease does not stop a paused lease quorum,** as two nodes of three are. They renew each other on resuming. Restarted voters were always safe, because they need an answer from every voter. So a pause of a whole lease starts that
  same query, without restarting the process. The cost: a group with one dead voter and one that was paused for 24 s needs `vouch`.
- **The wait must start after the confirmations,** or a remaining node without the new map renews a lost one.
- **The freeze is needed even if the shard has a quorum,** or the reported logs are no longer the newest.

## Other decisions

- **A missing majority decides, not a missing leader.** A delayed command would otherwise force a shard that is only holding an election.
  The first version counted a restarted voter that waits for a lost one. On real processes the command then waited for ever for a control group that only `vouch` could start.
- **The nodes plan, and the command only asks.** In 0.3 the command compared the statuses that it could fetch, and through a load balancer it forced a stale survivor.
- **No new cluster ID.** An ID in each packet would need a rule by which a wiped or restored node may adopt its successor. The set of removed nodes already separates two clusters: each side refuses the other's
  nodes, and any map that lacks one of its removals. Plans merge by union, so a command whose participant has died needs no cancellation.
- **Every token is revoked with the control group.** 0.3 repeated lost revocations from any node that had them, which missed those that only lost nodes had.
- **Growth from one node at first revoked nothing,** because a node joins unattended, and its start would have locked out every client. That join is [now an operator's command](../bugs/old-sole-voter.md#the-block-level-image).
- **A restarted sole voter of the control group counts as lost quorum if it waits for a lost node.** Other sole voters stop waiting at the removal, but this one would have to commit it.
- **Late comparisons of channels are gone.** The recovered map is the newest of all remaining nodes, and a shard that it does not list never runs again.
- **A wrong guess: every node that the recovered map lacks can be refused.** The simulator starts replacement machines before it recovers, as an operator would. They had the old map, and were told that they had been removed.
  Such a node may now join, and nothing else of it is accepted until it has the new map.

## Details as of 0.4

Every 6 s the control group's nodes renew their leases from each other, and each node passes its new lease on to its neighbours. A node that has heard of no renewal for 10 s
asks the control group's nodes itself, and then the sample and its neighbours.

**Without a control quorum,** the control group is recovered first, and every remaining node must answer. Each stores the set of lost nodes, refuses
them, and freezes its control replica. Concurrent commands merge their sets. The newest log forces itself once all remaining nodes have reported the same set.
It continues from their newest map, removes the lost nodes and revokes every token. So two sides that declare each other lost share no node, no packet
and no token. A shard that no remaining node knew of never serves again, and its replicas stay on their disks.

After a forced recovery of the control group, `add-shard` skips 32,768 IDs so that it reuses none.
