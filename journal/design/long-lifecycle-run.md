# A lifecycle run of 3.4 million trades

## Problem

Latency, CPU time, memory, disk use and the time of `list` and `rollout` must stay within 1.2 times a new cluster's after 20 million exits. No run of
[`bench lifecycle`](lifecycle-workload.md) had exceeded a minute, and the median had risen within a short one.

**None of them trended upward over 3.4 million trades, except CPU time by about 8%. 20 million were not run,** and the machine was too noisy to check the bound for tail latency. No code was changed.

## Method

```sh
taskset -c 19-30 vatwork bench lifecycle --rate 2500 --duration 1350 --seed 1 --allow-missed-deadlines --json
```

One run of a release build from about commit 6398f5dd: three nodes with two workers each, six data shards and a real disk. The rate is 61% of the 4,066 trades/s that
`--concurrency 512` reached in 10 s. Every 30 s a script read `/metrics`, the RSS and the directory sizes, and timed `list` (6,200 components) and a rollout of 50 counters with `--soak 0s`.

Builds and tests shared the 32-core machine, at times on the same CPUs, and its load average varied from 10 to 300. That moves latency and CPU time more than the cluster's age does, so new clusters served as controls.

## Series

The checker passed on 3,377,905 trades, with 675 upgrades of hubs and 12,754 of accounts. No accepted trade missed its deadline. Each row is one sample; latencies are of the nearest 23 s.

| Time, s | Trades, million | Load average | p50, p99, ms | CPU per trade, µs | Largest RSS, MB | Disk of all nodes, MB | `list`, ms | Rollout, ms |
|---|---|---|---|---|---|---|---|---|
| 180 | 0.45 | 163 | 47, 173 | 1,959 | 246 | 616 | 200 | 702 |
| 390 | 0.98 | 57 | 45, 136 | 2,135 | 247 | 645 | 188 | 724 |
| 600 | 1.51 | 51 | 26, 83 | 2,026 | 250 | 604 | 118 | 478 |
| 810 | 2.03 | 25 | 14, 37 | 2,161 | 252 | 720 | 91 | 323 |
| 1,050 | 2.64 | 10 | 11, 32 | 2,116 | 252 | 749 | 98 | 314 |
| 1,320 | 3.31 | 146 | 20, 580 | 2,393 | 256 | 608 | 109 | 318 |
| 1,350 | 3.39 | 163 | 21, 460 | 2,266 | 246 | 577 | 154 | 428 |
| A new cluster directly afterwards, for 130 s | 0.33 | 155 | 19, 237 | 2,225 | 255 | Not measured | 86 to 236 | 330 to 697 |

Over all samples, CPU time ranged from 1,850 to 2,644 µs, and disk use from 541 to 790 MB. A node's state was 14 to 57 MB, and the rest is log.

**The run's own p99 is 10.7 s, and its maximum 103 s.** For its first 115 s the machine was saturated, and the cluster refused calls, which the generator repeats.
The backlog then drained by itself. The slowest accepted attempt took 1.6 s.

A second control ran beside the old cluster, on the same CPUs, from 2.9 million trades on. Over the six intervals of 10 s after its first 30 s, the old cluster took **1.08 times** the new one's CPU time.
The old one also served the probes. Together they saturated the CPUs, and both had medians of about 60 to 240 ms.

## Rows

`vatwork recount --json` found no mismatch in three runs under load.

| Table | 0.3 million trades | 1.9 million | 2.8 million |
|---|---|---|---|
| `components` (`usage` and `history` are alike) | 68,130 | 67,355 | 67,455 |
| `entries` | 74,186 | 73,054 | 73,280 |
| `tree_nodes` | 36,534 | 36,281 | 36,356 |
| `exit_bits` | 64 | 468 | 675 |
| `elements` | 79,238 | 182,935 | 222,018 |

`exit_bits` grows [by design](exit-records.md). The growth of `elements` slows, which fits the accounts' latency histograms: they have a row for each bucket, and no other collection of the workload retains anything.

A new cluster is not in a steady state. Its RSS rises from 190 to 240 MB in 90 s. Idle pairs of reference trees are first closed after 10 s, and exit records are first collected after 60,000 exits.
These may explain a drift within a short run, but the noise hid any step. Compare with a cluster that has run for 90 s.

## Where a trade's CPU time goes

`perf record --call-graph dwarf` of one node, which leads two data shards and follows four. Each sample counts once, so reads and scans are not in their callers' rows.
The early profile has 3,981 samples from the saturated period, and the late one 8,741. One percent is about 22 µs of a trade.

| Part | At 0.25 million trades | At 2.7 million |
|---|---|---|
| Event loop and gateway threads | 10.0% | 15.5% |
| Dispatching and committing deliveries | 15.4% | 13.4% |
| Guest code and the engine | 11.5% | 12.6% |
| Applying write sets to the write buffers | 11.7% | 9.6% |
| Frames, and encoding and proposing batches | 11.0% | 8.1% |
| Other kernel tasks | 8.2% | 7.6% |
| Range scans | 5.7% | 7.4% |
| Point reads from RocksDB | 6.4% | 6.6% |
| Log threads | 5.6% | 5.7% |
| Guests' syscalls | 4.2% | 4.1% |
| State writer, flushes and compactions | 6.1% | 2.6% |
| Replication and the rest | 4.2% | 6.8% |

The top functions of all nodes, early and late, are `TableCache::find_index` (8.3 and 7.3% over all tables), `RowMap::write_row` (5.4, 4.1), `memcmp` (3.9, 2.9) and `memmove` (3.6, 3.0).
The cost is [per row](cost-of-a-trade.md#one-hub), and no entry is large enough to take one hub from 3,300 trades/s to 10,000. Two are worth trying first:

- **Scans.** RocksDB's iterators are the one storage cost that rose, from 3.1 to 5.3%. A background task calls them, by the code the sweeper, which scans the entries and watchers of each
  exited contract. Those rows are usually milliseconds old, and so only in the write buffer. Maintaining the buffers' range indexes costs another 2.5%.
- **Point reads.** A third of them come from `import_identity`, which looks up whether the holder has a name for an identity. A contract that was just spawned has none.

## Not measured

- A large state. Here every compaction can drop its tombstones. Beside 100 million records they would last longer, and `list` scans `live_components` across them.
- A failover or restart of the old cluster, more than six shards, and a single hub.

The sampling script was not kept: it only calls the commands above.
