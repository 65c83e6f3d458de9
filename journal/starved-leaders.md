# Leaders on starved machines

## Problem

[The worst seconds of a run](storm-profile.md) coincided with steal time of 70 to 96% on a few VMs. Such a node still answers
heartbeats, so it keeps its shards.

## Options

| Signal | Verdict |
|---|---|
| Steal time from `/proc/stat` | Reasoned only. It misses throttling and other processes, and cannot be simulated. |
| Commit latency, or round trips between peers | Reasoned only. Overload raises both, so a busy shard would move in circles. |
| Gaps between the event loop's turns, with the thread's CPU time | Built. Overload uses CPU time, and starvation does not. |

The [rule](../docs/control-plane.md#leadership) needs two ticks, because after a single stall there is nothing left to gain.

## Figures

Nine 2-core VMs, `settlement` at scale 0.2 and 10,000 messages/s; the checker passed. Each fault hit the same node twice, 8 s
apart: first with handovers disabled, then enabled. Figures are the worst 1 s p99 in ms of the affected class, normally 15 to 35.

| Fault | Leader of | Disabled | Enabled |
|---|---|---|---|
| Stopped for 40 ms in every 48, for 4 s | a shared shard | 3,815 | 164 |
| | the hub | 96, throughout | 116, for 1 s |
| Stopped for 90 ms in every 96, for 4 s | a shared shard | 3,529 | 529 |
| | the hub | 275, throughout | 455, for 1 s; this one fell in the retry storm |
| 12 busy processes for 4 s | a shared shard | 5,754 | 315 |
| | the hub | 78, throughout | 79, for 1.5 s |
| Stopped for 40 ms in every 48, for 0.6 s | a shared shard | 97 | 137 |

Handovers began 0.4 to 0.9 s after the fault. They gain 7 to 23 times where the node can no longer keep up. Where it can, as the
hub's does at this load, they shorten the episode but raise its peak, because a starved node also hands over slowly. An episode that
ends just as it is detected gets worse. We kept the change.

That run had no handover for starvation outside these faults. In another, three real episodes on receivers of snapshots
caused one set of handovers. Real steal time was not reproduced at will, and the cost of the 5 ms timer was not measured.

Overload caused no flapping. `chain` offered 200,000 messages/s for 25 s to the same nodes, which served 70,000, and none reported
starvation.
