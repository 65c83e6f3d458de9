# Detecting a shard that makes no progress

Health used to mean that a shard had a leader and all of its voters. Three faults passed that test while callers waited for minutes: a log entry that
followers refused, a tree of spawning components that took every turn, and a leader that could not reach any replica of another shard.

## What to measure

| Option | Outcome |
|---|---|
| Send a probe call through every shard and channel | Reasoned only. Channels are quadratic in shards, and an idle cluster would commit for ever. A probe gets its own turn, so it also misses a starved component. |
| Thresholds on queue lengths or throughput | Reasoned only. A retry storm has long queues and is healthy; one refused entry is a queue of length 1. |
| The time since the oldest element arrived | Reasoned only. It needs a timestamp in each element, and is high whenever a long queue drains normally. |
| The time for which the oldest element has been the same | Built. |

Each queue exposes one number that changes when its oldest element finishes, and nothing if it is empty. The worker compares these numbers on its 150 ms tick.
So the kernel reads no clock for this, and a pause of the process counts as one tick. The limit is 5 s: a failover of a channel's destination takes up to 2.1 s.

Three queues needed more than their obvious position:

- **Commits.** A leader that cannot commit its first entry never creates a kernel, and elections would reset an age kept in the leader. So the position comes from the
  replica's log, in every role. Only a leader reports it, or one bad entry would make all three nodes unready.
- **Deliveries.** A count of turns keeps rising while one component starves. Scanning the runnable components on each tick would cost most when there are a million.
  The scheduler instead counts how many that waited at the start of a round still wait, which does not depend on its order. Background work is exempt, apart from needing some turn.
- **Channels.** A receiver holds up to 8,192 deferred rejections without acknowledging them, and a busy one applies 16 every 50 ms. One sender can therefore wait 25 s in a healthy
  storm. Treating any frame from the peer as progress would hide a one-way partition, so a frame says whether its sender holds deferred segments.

## Measurements

- Six nodes, with one leader cut off from another shard's three replicas: status named all four stalled channels, and only the cut-off node was unready. With one link cut, a relay carried the
  traffic and nothing was reported.
- `settlement --scale 0.2 --rate 30000` on three development nodes of a busy machine, where the waiters took 32 s to resubscribe: all 309 polls of `cluster status` were healthy.

## Readiness

A load balancer drops each node whose check fails. Every shard sends to the hub, so if a stalled channel made its node unready, one stopped shard would take all nodes out of
service. A stall therefore counts against a node only if the cause is there: a leader that has stopped altogether, or a channel to a shard that it has no route to, although the control group reaches
a replica that it does not. Other stalls appear in the body of a 200.

A starved component first counted against its node too. But a spawn tree spreads over every shard, and its members share one turn, so one runaway tree would have made all nodes unready while
every bystander was served. It now only degrades the shard.

The first rule required every replica of the destination to be down in the node's view. It never held, because a peer without expected replies keeps its last liveness.
The second blamed both ends of a broken link, even the one that had a relay.

A fault that stalls a leader on every node still makes them all unready, as one shard without a leader always did on three nodes. No shard-level fault is helped by choosing another
node, since all forward to the same leader, so the manual recommends `/healthz` for load balancers.

## Metrics and alerts

`prometheus-client` writes OpenMetrics, which appends `_total` to counters. That would have renamed eleven series, and silently disabled four rules in every deployed copy of `alerts.yml`.
The node keeps the names and Prometheus's own text format, in which a counter can have any name.

`increase` needs two samples, so it misses what a new leader counts before its first scrape. The rules also match a series that is new, or whose epoch has changed.
A dead letter whose leader dies before any scrape needs [a stored count](unreported-dead-letters.md).

A shard whose replicas are all down has no series. One series for each shard on each node would be 16 million at the limits. One rule remembers shards for an hour and names them, and
another compares the number of visible shards with that in the map.
