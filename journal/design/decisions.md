# One decision for several escrows

## Problem

Three programs lose atomicity however proofs and timers are ordered: a leg that waits for an unresolved promise when its contract exits, a relay that follows a result after the
proof has arrived, and two escrows that each refund on their own timer. The first two were expected failures through three releases. In each, two escrows infer one fact,
whether the trade committed, from two different races.

## Options

| Option | Result |
|---|---|
| Hold the proof until such legs and followers are done | Impossible: the promise may never settle, and the follower does not exist yet. |
| A transaction primitive in the kernel | Not needed. A promise already has one record, one outcome and any number of watchers at any time. |
| **An SDK type around one promise** | Chosen. It adds no syscall and no table. |

## What the type has to exclude

Reading a rejection as `Aborted` is safe only if no rejection can follow a commit, and if nothing but termination causes one.

| Rejection | Exclusion |
|---|---|
| `Upgraded` | The resolver is durable. |
| The termination of another holder | `Decision` contains a `Timer`, which the kernel refuses to send. A private field alone would not stop a message that contains the whole value. |
| `ResolverDropped`, because the author forgot the value | The timer's context holds the resolver too. Without a timeout the timer is infinite, so a forgotten decision stays open until the exit. |
| `ResolverDropped`, because the shard was lost and replaced | Cannot be excluded, and one escrow may have its commit already. The first sketch had two verdicts; this case needs a third, `Unknown`. |

## The deadline is unordered

An ordered timer waits for every shard that holds a watched promise, which includes the escrow that is not answering. So the deadline would not fire in the outage that it exists
for, and the other escrow's funds would stay locked. Atomicity does not depend on the order, because `commit` fails once the timer has used the resolver. It also saves both flushes.

The handler is built in, like that of `retry_on_upgrade`, so the deadline cannot be forgotten or removed by an upgrade.

## Cost

One promise and one timer row for each decision, and one subscription for each shard with an escrow. `settle_trade` in the example keeps its messages, so the benchmark is
comparable with 0.3; `settle_trade_within` shows the pattern.

The built-in handler had one cost that was not foreseen: a rebuild of unchanged source now adds a handler, so the upgrade that confirms an old module's hidden types counted as a change, and was refused.
The upgrade check therefore does not report that addition.
