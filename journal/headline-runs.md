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

## What limits the targets

- **Bystanders.** On quiet VMs the worst second is 15 to 19 ms before any upgrade, and the storm adds up to 9. A longer time before leadership returns to a starved node,
  and a lower threshold for leaving it, [came later](starved-leaders.md#a-share-of-lost-time).
- **The storm.** About 1 s is compilation. The hub then serves about 30,000 waiters a second, and 5 s needs 50,000.

## Not built

Forwarding sends to a promise's decider would save a hop only for pipelined calls, and no profile pointed at them. It would also need an embargo to keep per-sender order.
