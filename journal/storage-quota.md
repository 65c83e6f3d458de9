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
| Count exactly where the rows are stored, and report whole units of 64 KiB | Built: `kernel/src/quota.rs`. |

A message that is delivered in the batch that queued it creates and removes its sender's total in the cache, so it
causes no write. Reports are channel items, so they apply exactly once, and the auditor checks an equality. The cost is
that the limit lags by a unit for each shard and by the reports in transit.

State is counted where records were already counted. Sizes are rounded up to 64 bytes; otherwise a record that grows by
a byte would write the usage row. Transient bytes are one number, which an upgrade resets.

The check runs once, before the commit. It adds up the staged rows, and reads the rows that they replace only if that
sum exceeds the quota.

Reading the schema showed three more ways to grow that the audit had not tried: large outcomes of stored promises,
endless chains of followers, and the outbox to an unreachable shard. Each is charged and has a test.
