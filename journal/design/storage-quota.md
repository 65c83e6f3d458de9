# A hard storage quota

## Problem

[Throttling](backpressure.md) slowed a runaway component but never stopped it. The audit's component that doubled 500 KB
messages still gained 8 a second, and nothing limited state. A full disk stops a node with all its shards, and every
replica fills at the same time.

## Options

Only the last was built; the others were reasoned about.

| Option | Verdict |
|---|---|
| Limit the bytes in a component's key ranges | Its inbox is there, so a flood would trap the victim. |
| Limit state and self-sends only | Two components that multiply messages to each other escape, and so does a sender of dead letters. |
| Charge each send, and refund it on delivery | Exact, but adds a usage write and a channel item to every message. |
| A volatile "over quota" hint from the receiver | A failover forgets it, and the auditor cannot check it. |
| Count exactly where the rows are stored, and report whole units of 64 KiB | Built: `kernel/src/quota/mod.rs`. |

A message that is delivered in the batch that queued it creates and removes its sender's total in the cache, so it
causes no write. Reports are channel items, so they apply exactly once, and the auditor checks an equality. The cost is
that the limit lags by a unit for each shard and by the reports in transit.

State is counted where records were already counted. Sizes are rounded up to 64 bytes; otherwise a record that grows by
a byte would write the usage row. Transient bytes are one number, which an upgrade resets.

The check runs once, before the commit. It adds up the staged rows, and reads the rows that they replace only if that
sum exceeds the quota.

Reading the schema showed three more ways to grow that the audit had not tried: large outcomes of stored promises,
endless chains of followers, and the outbox to an unreachable shard. Each is charged and has a test.

## Results

The kernel's `call` benchmark, before and after; for the second row, each call went through a relay component. The
machine was too loaded for timings, so we counted instructions with Cachegrind: one run each of 38,400 calls, with their
set-up and the driver. Writes are those of the configuration with two shards.

| | Instructions | Writes per call | Log bytes per call |
|---|---|---|---|
| Client to component | 2,336M, 2,368M (+1.4%) | 6.23, 6.23 | 223, 224 |
| Component to component | 4,348M, 4,442M (+2.2%) | 11.23, 11.23 | 359, 363 |

The settlement hub at scale 0.005 uses 2.16 MiB. That extrapolates to 4.2 GiB at scale 10, so the default is 16 GiB.

The simulator's recount found the one accounting bug within its first seeds: an upgrade did not reset the transient
bytes. It then passed 2,000 seeds. Its queues are short, so we repeated those with a unit of 200 bytes, and with the
thresholds for outcomes and outboxes at 1. They passed too.

We also ran it once with a quota of 2,500 bytes, which took three temporary changes. The model had to allow any delivery
to trap. A quota trap must not suspend, because such a component never drained its queue. And dead letters could not be
redelivered: the model expects their original order, which failed 7 of 500 seeds. With those changes, 2,000 seeds passed.
About one seed in six now has such a quota; the model permits a trap only for a delivery that ran to its end.

A review found that a migrated watcher context counted as growth, and the one that it replaced did not. A component at
its quota could therefore not finish a migration.
