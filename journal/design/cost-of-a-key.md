# The cost of a keyed HTTP call

## Problem

The peak of keyed HTTP calls was [0.81 of release 0.3's](restate-comparison.md#repeated-at-5146915), and the fixes of 0.5 [might have cost another 5%](cost-of-the-fixes-of-0.5.md). No profile had tested the suspected cause.

## Method

Three nodes and the generator shared 16 cores of an otherwise idle 32-core AMD EPYC VM. The builds alternated for three rounds, and every run passed the checker.

```sh
taskset -c 15-30 vatwork bench call --distribution uniform --interface http-keyed --concurrency 3072 --threads 4 --warmup 6 --duration 6
```

Each thread's CPU time is from `/proc`. The VM's speed changed by up to 30% within minutes, without any steal time. The generator's work for a call is the same in every build, so it measures that speed:
*adjusted* figures are scaled to a generator that takes 25 µs for a call, and are medians. The variants were switches in one build.

## The cause

| Adjusted µs for a call, on three nodes | 0.3 | `90c21a59` |
|---|---|---|
| Workers | 57 | 71 |
| Gateway threads | 59 | 68 |
| RocksDB's compactions | 24 | 40 |
| Its memtables and flushes | 9 | 15 |
| All threads | 165 | 207 |
| Log bytes | 1,030 | 1,480 |

The guess was right, but explains only part. Since 0.4 the target [stores each key](keys-at-their-target.md), with an alarm, so a call leaves five rows instead of three and reads three absent ones instead of two.
Three replicas insert, flush and compact each row. The reads took 15% of a worker, half of that in RocksDB's partitioned filters. The gateway had also become 15% slower, by many small additions.
Every profile is flat and dominated by cache misses: a call's session, component and connection were last used thousands of calls ago.

## Changes

| Each row adds to the previous one | Thousand calls/s | Adjusted | Adjusted CPU, µs | Log bytes | Peak MB |
|---|---|---|---|---|---|
| 0.3, twice in each round | 65, 64; 78, 78; 77, 76 | 77 | 165 | 1,030 | 309 |
| `90c21a59` | 49; 63; 63 | 65 | 207 | 1,480 | 351 |
| No middleware for calls, smaller futures, a cached keyed root | 47; 58; 64 | 66 | 205 | 1,490 | 336 |
| Rows that only a repeat reads leave the cache | 53; 67; 50 | 65 | 209 | 1,490 | 306 |
| The trace ID is in the expiry alarm | 59; 71; 51 | 68 | 194 | 1,340 | 314 |
| *On another VM* | | | | | |
| 0.3, three times in each round | 65, 72, 79; 77, 85, 74; 69, 70, 84 | 77 | 168 | 1,040 | 312 |
| **Also no router, and no needless read of `expired_keys`** | 67; 80; 70 | 74 | 181 | 1,340 | 318 |

**The peak rose from 0.85 of 0.3's to 0.96, so the target is narrowly missed.** Without the adjustment, the medians give 0.82 and 0.95, and the last two ranges overlap. The p99 at the peak is 94 ms, against 77.
The last two changes were measured only together. They took about 10% from the gateway threads and 8% from the workers.

- **The gateway.** The first attempt took 5% from its threads, which did not show in the peak. A call now bypasses the router altogether, unless its path needs decoding.
- **The cache.** Keyed results, alarms, used keys and absent expiries each filled 4 MiB of a shard's cache, and the search and eviction of those cold rows were 9% of a worker's samples.
  We expected to gain that, and **gained no time** that these runs could show. The change stays for its 30 MB.
- **The trace ID.** [Its row](../bugs/trace-hash-collision.md) repeated the session and the key for 8 bytes of data. A completed result has an alarm anyway, whose appended variant now carries the ID.
  A field in the result would have needed a conversion of every stored one. Rows of 0.4 are still read, and a pending call still has one.
- **The read of `expired_keys`.** An expiry matters only to a request that was made before it. A leader keeps an upper bound of the expiry time for each of 65,536 hashes, and its own start bounds all earlier ones.
  It reads the row only if the bound could refuse the request. Debug builds read it always, and assert the bound. Above about 1,000 expiries a second in a shard, most reads return; they also do for two minutes after a failover.
  **The benchmark has no expiry, so it shows the most that this can gain.**

No guarantee changes: each lookup has the same answer as before.

| Not built | Why |
|---|---|
| Skip the read while `expired_keys` is empty | It would help only in a cluster's first 24 hours, and in benchmarks. |
| Infer the absence of a result from that of the target's row | Some results have no such row, and the two checks are meant to be independent. |
| One alarm for all used keys of a batch | It would save another row, but a move, a renewal and a survey each cancel or postpone one key's alarm. |

## Settings of the state store

RocksDB compacts level 0 once it has four files or the size of the base level. That size is one memtable, so these calls start a compaction after about two flushes, presumably.

| Variant | Adjusted thousand calls/s | CPU; compactions, adjusted µs | p99, ms |
|---|---|---|---|
| *Before the last two changes* | 68 | 194; 32 | 116; 107; 136 |
| A base level of 64 MiB | 71 | 182; 16 | 153; 180; 127 |
| 128 MiB, and eight files in level 0 | 73 | 178; 10 | 215; 185; 279 |
| No compression in the base level | 70 | 192; 33 | 96; 120; 124 |
| Filters and indexes without partitions | 72 | 185; 34 | 87; 86; 100 |
| *After them* | 74 | 181; 33 | 96; 77; 94 |
| Partitions of 32 KiB instead of 4 | 74 | 181; 33 | 83; 101; 85 |
| A base level of 32 MiB | 73 | 181; 28 | 93; 132; 105 |
| Both | 75 | 176; 28 | 96; 92; 93 |
| Partitions of 32 KiB, and a base level of 64 MiB | **80** | 161; 14 | 108; 104; 101 |

With a block cache of 2 MiB, both sizes of partition gave 73 to 74.

**None is adopted.** The last one reaches 1.03 of 0.3's peak (80; 74; 78 without the adjustment), and more than halves the compactions. But every read and scan of every workload then meets more files in level 0, and more stale rows wait on the disk.
Neither cost was measured on a hub's upgrade or on a small disk, and those matter more than 4% of this peak. Filters without partitions would be loaded whole at each miss, once the state outgrows the cache.

## What stands in the way

The target's row and its alarm are the price of a key that holds across sessions and moves: 300 log bytes on three replicas, one read, and 9 µs of compactions.
Not measured: a store that has held keys for a whole retention, and the p99 of first calls, which is [twice 0.3's](restate-comparison.md#repeated-at-5146915).
