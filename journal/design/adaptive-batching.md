# Adaptive batching of log entries

## Problem

An entry costs four packets and three disk syncs, far more CPU than the delivery in it. One entry per
call wastes that CPU under load; a batching timer adds latency when idle.

## Design

A leader proposes at once while fewer than `pipeline_depth` of its entries are uncommitted. Otherwise
the kernel keeps running, and its work accumulates into the next entry. There is no timer. Once two
slices have ended with work remaining, the batch is large enough to be proposed regardless, up to 32
uncommitted entries; after that the kernel pauses.

## Measurements

Three hosts in the in-memory driver of `crates/host/tests/cluster`: 0.5 ms per link, 1 ms per sync with
one sync at a time, and **computation taking no time**. 5,000 calls with Poisson arrivals to one counter,
one seeded run each. One commit takes 2.0 ms.

| Calls/s | Depth | Entries per call | Packets per call | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 300 | 1 | 0.87 | 3.54 | 2.07 | 3.96 |
| 300 | **2** | 0.98 | 3.95 | 2.00 | 3.30 |
| 300 | 4 | 1.00 | 3.96 | 2.00 | 2.96 |
| 300 | 32 | 1.00 | 3.97 | 2.00 | 2.96 |
| 3,000 | 1 | 0.17 | 0.67 | 2.99 | 3.98 |
| 3,000 | **2** | 0.33 | 1.31 | 2.49 | 3.02 |
| 3,000 | 4 | 0.52 | 1.70 | 2.50 | 2.99 |
| 3,000 | 32 | 1.00 | 2.65 | 2.49 | 2.99 |
| 25,000 | 1 | 0.020 | 0.083 | 2.99 | 3.98 |
| 25,000 | **2** | 0.040 | 0.162 | 2.51 | 2.99 |
| 25,000 | 4 | 0.066 | 0.214 | 2.50 | 3.00 |
| 25,000 | 32 | 0.436 | 0.952 | 2.50 | 2.99 |

Under load, depth 2 has the latency of depth 32 with a half to a sixth of its packets. Deeper pipelines
gain nothing because a follower's sync in progress delays the next entry anyway. Depth 1 halves the
packets again and costs 0.5 ms at the median and 1 ms at p99. The default is 2.

The model charges nothing for CPU, so on real machines a [saturated node](headroom.md) used depth 1, until [that mode was deleted](fan-in.md). A machine that is 60% busy [does so again](where-the-time-goes.md#what-each-change-gains).

## Batching the appends to the slower follower

At 312 messages/s per node, an entry holds about one message, so replication causes most of the packets. A commit
needs only one of two followers, so the other can get its appends in batches: `spare_append_delay_ms`.

`bench settlement` on 2-core VMs, one run each. The 20-node runs (scale 0.2, 6,250 messages/s, depth 1, durable
references and resolvers) ran at the same time on different VMs. The 80-node runs (scale 1, 25,000 messages/s)
used slightly different builds, and the first also lost the hub's leader once.

| Nodes | Delay, ms | Packets per message | Syncs per message | CPU µs per message | Bystanders' p50 / p99, ms | Trades' p50, ms |
|---|---|---|---|---|---|---|
| 20 | **0** | 2.83 | 1.68 | 1,450 | 7.4 / 36.1 | 47.0 |
| 20 | 15 | 1.87 | 1.30 | 1,370 | 8.3 / 21.6 | 49.4 |
| 80 | **0** | 3.63 | 1.97 | 1,117 | 10.5 / 25.6 | 48.3 |
| 80 | **0** | 3.60 | 1.93 | 1,141 | 11.2 / 25.2 | 51.2 |
| 80 | 10 | 2.54 | 1.55 | 1,086 | 11.5 / 29.2 | 56.3 |

The guess was that a third fewer packets would shorten queues enough to lower latency. Instead the median rose by
0.3 to 1 ms, probably because a commit no longer takes the faster of two round trips, and the node's own CPU
fell by only 3 to 5%. Latency is the main goal, so the default is 0. The setting remains for networks and disks
that cap operations.

## A wrong guess

A turn first took a single clock reading as its argument. The kernel measures an upgrade's pause between
the readings before and after a slice, which were then equal. A turn now takes a function that reads the
clock.

## Details as of 0.4

**Links.** The unacknowledged bytes to a peer are limited, so that they queue for about 10 ms. Beyond that limit, each group's log, each channel and each
client connection take turns in fragments of 32 KiB. Heartbeats, votes and small messages pass them.

**Batching.** Packets that hold only frames between shards may take a tenth of a node's spare CPU time, at their measured cost. If they would take more, the node
tells its peers an interval to leave between them, of at most 60 ms. Background frames have their own interval, so a retry storm delays no other frame.

**Relays.** If the interval for foreground frames exceeds three round trips and 16 or more peers are involved, the node sends and receives frames through about
the square root of that many relays. That adds one hop, and shortens the interval. A relay that is silent for 50 ms is replaced.
