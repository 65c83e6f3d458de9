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

## Not measured

The model charges nothing for CPU. On a saturated one-core node, the packets and syncs that depth 1
saves may outweigh its wait.

## A wrong guess

A turn first took a single clock reading as its argument. The kernel measures an upgrade's pause between
the readings before and after a slice, which were then equal. A turn now takes a function that reads the
clock.
