# Spawn trees

## Problem

In the audit's `recursive-spawn`, each component spawns two more. No bystander was answered for minutes, and terminating the first component changed nothing.

Turns and quotas were per component, so a tree of `n` had `n` shares of both. Reading the scheduler showed a second cause. It served components in the order of
their IDs, and new IDs are the highest, so its cursor chased the new components and never returned to the old ones. The lanes of an inbox and the sweeper had the same defect.
A round now stops admitting members after about its own length.

## What is recorded

Only the last option was built.

| Option | Verdict |
|---|---|
| The parent, and each parent's children | Termination travels one generation per commit. A chain that spawns in `start` grows as fast, so it is never caught. |
| The root alone | The settlement exchange is one tree, spawned by its hub. A defective contract would starve the rest, and could be stopped only with all of them. |
| Every ancestor, and a limit on depth | It would break a component that spawns its successor and exits. |
| The parent and the first 16 ancestors, in the member's own row | Built. Any shard decides membership alone, and the row can move with its component. |

The ancestry travels with the spawn, as a channel item of its own, so stored messages keep their encoding.

## Turns

`FairQueue` gives each component one turn, and all of its descendants together one more, at each level. It also orders the sweeper's holders and the deliveries that wait
for an execution slot: a tree whose members exit, or compute for long, would otherwise delay others' termination proofs and long deliveries.

The first version used all 16 levels. A busy binary tree then gives a leaf one turn in 3¹⁶, and a test's tree reached 449 components instead of 4,003. Only four levels now
divide the share. Even so, the leaves of a busy tree of about 100,000 waited so long that status called two shards unavailable, while a bystander was answered in 0.1 s.

Ignoring the waits of descendants was tried, and reverted. Nearly every component of a deployment descends from a hub, so it disabled the [detector](stall-detection.md) there,
and status said healthy beside a runaway tree. A starved component now degrades its shard instead.

Cachegrind counted these instructions for a client's call to one of 1,000 components, with native guests and the test driver. Each is the difference of two runs, over 32,000 calls.

| Target | Before | After |
|---|---|---|
| A root | 45,417 | 46,372 (+2.1%) |
| Two owners | 45,391 | 47,069 (+3.7%) |

The cost is spread over three more lookups of cached rows and the nested queues.

## Limits

Fair turns do not bound memory or disk, so each shard also counts the descendants of each owner. Halving the limit for each generation lets the rest of a tree
spawn after one subtree has reached its own. A member counts until it is swept, which also bounds the sweeper's backlog.

Charging a tree to one `storage_quota_mib` was rejected: innocent members would trap, in applications that fit today. The tree shares only the quota that follows
[free space](disk-limits.md), beyond which deliveries wait and no outcome changes. So a tree, like one component, cannot take all the space of the others.

## Termination

Each shard stores the tree's ID, refuses its spawns from then on, and scans its members. The order is a repeated signal and not a channel item, because the tree
itself can fill the channel. The request stays in its admin lane until all shards confirm, so a new leader needs no other record of it. Members end by the ordinary
path, which keeps G6.

Only an operator can call it, because it ends components whose `Admin` the caller never had. At first any session could, which widened every `Admin` that a component
had given to a client token. Messages do not record their token, so the session's shard checks the command, and the `Admin` refuses a call that a promise forwarded or that was redelivered.

## Results

These are single runs of a development build, on three nodes of a machine with a load average of about 100 on 32 cores.

| Run | Result |
|---|---|
| `recursive-spawn`, bystander in the tree's shard | p99 of 13 ms before the tree, and 58 ms during its first 26 s. No refusal. |
| A tree of 137,000 whose members also double their messages | `terminate --tree` returned after 16 s, with its root already terminated. |
| A tree of 85,000, with descendants' waits detected | Five of seven polls of status were degraded, and none unavailable. A bystander's commands took at most 0.35 s. |
| `settlement` at scales 0.2 and 0.25, the hub sharing a shard, with and without shared turns at the same time | Sharing was suspected of hurting it. In three pairs, p99 was 460, 387 and 370 ms with it, and 331, 381 and 413 ms without. |
| `amplifier`, `timer-doubling`, `unbounded-recursion` | One component each, so the existing limits apply. Bystanders' longest waits were 2.9, 0.5 and 0.2 s, and `terminate` worked. |

## What remains

- Later in that `recursive-spawn`, leadership moved five times and bystanders waited up to 2.3 s. Single turns took 0.55 s of CPU, probably new leaders that loaded the lanes of the whole tree.
- The lanes of one inbox [take turns by root](payers.md), but within one tree by sender.
- A terminated member's queued one-way messages become its dead letters, which are discarded one component at a time.
- The components of a tree that release 0.1 stored are all roots.
- A component that was lost with its shard has no `Admin`, so each of its children's trees needs its own command.
