# Alternating runs of the hub upgrade

The question was what [the cheaper storm](row-pipeline.md), [shared compilation](shared-compilation.md) and the changes beside them gain together on 80
two-core VMs. Each run had a new cluster, thin LTO, four generators, scale 1 and 25,000 messages/s, and passed the checker. These are all completed runs without an
injected fault, in order, over 37 minutes. Latencies are the worst 1-second p99 in ms. `9cbdc53` does not count the upload; the others do.

| Build | Bystanders: before | Until the switch | Storm | Clean-up | Hub's callers | Resubscribed, s | Cleaned, s |
|---|---|---|---|---|---|---|---|
| `d8dee3f`, with 1.5 ms slices on waiters' shards | 24 | 20 | 31 | 31 | 58 | 6.9 | 24.0 |
| `97f780c` | 18 | 14 | 17 | 21 | 47 | 7.7 | 24.9 |
| `9cbdc53`, old | 19 | 17 | 20 | 19 | 52 | 15.1 | 33.7 |
| `1bbc895` | 32 | 35 | 42 | 45 | 47 | 7.9 | 24.8 |
| Old | 15 | 15 | 23 | 18 | 43 | 15.0 | 33.1 |
| `1bbc895` | 19 | 34 | 28 | 20 | 45 | 8.9 | 26.7 |
| Old | 22 | 18 | 22 | 31 | 52 | 14.8 | 32.3 |
| `2d8c3eb` | 26 | 22 | 39 | 87 | 58 | 8.1 | 26.5 |
| `2d8c3eb` | 59 | 59 | 65 | 81 | 41 | 7.0 | 25.2 |
| Old | 56 | 44 | 65 | 88 | 53 | 16.9 | 36.2 |
| `2d8c3eb` | 27 | 19 | 19 | 22 | 38 | 6.4 | 23.1 |

- **Recovery takes half as long**, and the ranges do not overlap.
- **Neither a gain nor a loss is shown for bystanders.** Old and new both range from about 20 to 88 ms, and the three worst runs were consecutive. In
  the 81 ms run, only two nodes logged slow steps and syncs, of 50 to 100 ms, and both had high steal time. A shard of one was handed over and came back 8 s later.
  The nodes' logs of the other two bad runs were not read.
- **Compiling on a leader costs bystanders.** In the second run of `1bbc895`, the worst second was the compilation's, on a node that led shared shards. `2d8c3eb` prefers
  a node that leads nothing, such as a follower of the hub. In its three runs that phase was no worse than the one before the upgrade. Two of the four earlier
  runs did not show the effect either, so the gain is likely and not proven.

## The final build

`5ebd915` adds [profile-guided optimization](delivery-cost.md), [the starvation share](starved-leaders.md), [short turns](upgrade-tail-latency.md),
[spaced frames](hot-nodes.md) and [jemalloc](allocator.md). It alternated with the plain build of `2d8c3eb` on 80 other VMs, with 4-core generators. These are all runs on those VMs, in order.

| Build | Bystanders: before | Storm | Clean-up | Hub's callers: before | In the upgrade | Resubscribed, s | CPU µs per message | Largest node, MB |
|---|---|---|---|---|---|---|---|---|
| **Optimized** | 21 | 22 | 22 | 29 | 28 | 3.2 | 848 | 158 |
| `2d8c3eb` | 24 | 24 | 26 | 14 | 31 | 4.7 | 1,029 | 203 |
| **Optimized** | 21 | 21 | 21 | 23 | 35 | 4.1 | 837 | 159 |
| `2d8c3eb` | 49 | 33 | 34 | 14 | 34 | 6.0 | 1,039 | 193 |
| **Optimized** | 20 | 17 | 22 | 26 | 30 | 3.7 | 824 | 158 |
| `2d8c3eb` | 24 | 21 | 29 | 14 | 34 | 5.6 | 1,018 | 192 |
| Optimized, durable references | 24 | 22 | 18 | 25 | 41 | 4.3 | 830 | 156 |
| Plain | 23 | 25 | 44 | 18 | 44 | 5.7 | 1,029 | 163 |
| Optimized, a hub follower cut off | 22 | 23 | 24 | 40 | 45 | 4.4 | 842 | 147 |

- **Part of the improvement is the VMs.** The same binary of `2d8c3eb` gave 26 to 34 ms and 4.7 to 6.0 s here, against 22 to 87 ms and 6.4 to 8.1 s above.
- **Most of the rest is the compiler.** The one plain run has the old CPU cost and the old recovery time, and misses both targets. Its generators also lagged twice as much.
  So on this workload, the source changes together gained memory and no measurable speed.
- **The hub's callers got slower before the upgrade**, from 14 ms to 23 to 29 in the worst second, although their p99 over the whole run fell from 27 to 21 ms. The cause was not found.
- The last run was meant to lose the hub's leader in the storm. That node had been starved during the set-up and had handed the shard over, so only a follower was cut off.
  The last such run on 80 machines is still `2d8c3eb`'s, which served again after 0.86 s and had its normal p99 after 0.90 s.

Three trial runs preceded these, with optimized builds on a third set of VMs. The first two had 77 nodes, and shared their machines with the set-up and the closing of a run at scale 10.

| Build | Bystanders: before, in the upgrade | Hub's callers: the same | Resubscribed, s |
|---|---|---|---|
| `2b28250` | 33, 28 | 58, 62 | 3.7 |
| `2b28250`, durable references | 64, 52 | 57, 41 | 4.3 |
| `1f548b3` | 20, 21 | 35, 38 | 5.4 |

In the first, the hub's shard returned twice to a starved node, which is why a failback now waits 90 s. The third had shorter slices on the waiters' shards, which were then reverted.

Four small fixes followed `5ebd915`, up to `f410a50`. The two optimized builds alternated on three nodes of one shared machine, three pairs in each order. Every run passed the checker.

| | Bystanders, as a pair's first | As its second | Resubscribed in s, first | Second |
|---|---|---|---|---|
| `5ebd915` | 15; 26; 19 | 44; 29; 16 | 3.3; 3.2; 3.8 | 4.3; 3.2; 2.9 |
| `f410a50` | 25; 24; 16 | 25; 81; 167 | 3.6; 2.7; 3.2 | 3.7; 4.0; 4.0 |

The first three pairs looked like a regression, so the order was reversed and the disk synced before each run. The 81 and 167 ms did not recur, and their cause is unknown.

## What limits the figures

- **Bystanders.** A typical second has a p99 of 17 to 20 ms with or without an upgrade. That is the VMs' network and scheduling: on one machine it is several times lower.
- **The storm.** About 0.7 s is compilation, and the hub then serves 60,000 to 80,000 waiters a second.

## Not built

Forwarding sends to a promise's decider would save a hop only for pipelined calls, and no profile pointed at them. It would also need an embargo to keep per-sender order.
