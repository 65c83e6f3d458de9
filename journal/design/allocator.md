# jemalloc for the whole process

## Problem

`settlement --scale 1` on three nodes of one machine peaked at over 500 MB for each. The configured caches add up to about 100.
Mappings were read every 5 s, and mimalloc's sampling profiler gave the live bytes. The nodes had eight workers and five gateway threads, on a loaded machine, at `--rate 10000`.

| Largest node, MiB | Resident | In use |
|---|---|---|
| mimalloc, during the storm and the clean-up | 254 | 117, mostly [cache slabs](cache-budget.md) |
| mimalloc, after compiling the wave's modules | 346 | 158 |
| mimalloc, idle afterwards; the same on another node | 87; 51 | 10; 2.6 |
| glibc, which served RocksDB, on the three nodes | 154 to 174 | 48 of block cache, and memtables of 16 |

So about half was free memory. The likely reason for mimalloc is that it returns only whole pages of 64 or 512 KiB, of which each thread has one for each size class, and we purged only once a minute.
glibc has an arena for each thread, and a block that one worker evicts from the cache cannot serve another's read.

## Options

One run each, on one node unless there is a range.

| Option | Result, MiB |
|---|---|
| glibc with one arena | 90 for RocksDB. Rejected: a preempted compaction could hold the lock that a read needs. |
| glibc, mapping blocks from 256 KiB | About 135 for RocksDB |
| mimalloc and glibc, inline rows without a budget | Peaks of 340 to 504 in all |
| jemalloc for both, boxed rows and the budget | Peaks of 221, 244 and 262, with 1, 2 and 128 arenas. The nodes led different shards. |

Each thread keeps its own arena, again so that a serving thread does not wait for one of low priority. jemalloc's background thread returns free pages within 10 s.
It replaced our purger thread and the call to `malloc_trim`. Making mimalloc replace `malloc` was not tried, since mimalloc had the larger excess.

## Cost

`vatwork-shard-bench`, CPU µs of the leader for each message. The machine was too loaded for alternating runs, so four builds ran **at the same time on one core**.
That inflates each figure by up to half, but their ratios repeat to about 1%. Each cell is the mean of three runs in the first group and of two in the second.

| Build | `hub` | `call` | `chain` |
|---|---|---|---|
| Inline rows, mimalloc behind the thread cache | 11.4 | 14.1 | 42.4 |
| Boxed rows, and a branch that selects the allocator | 11.1 | 14.4 | 43.2 |
| That, with jemalloc behind the thread cache | 11.1 | 14.6 | 43.9 |
| That, with jemalloc alone | 11.3 | 15.1 | 44.5 |
| | | | |
| Inline rows, mimalloc | 10.3 | 16.0 | 41.3 |
| Boxed rows, jemalloc, no branch (chosen) | 10.1 | 16.0 | 42.2 |
| That, with 32 KiB instead of 4 in each list of the thread cache | 10.1 | 16.2 | 42.4 |
| That, with 256 KiB | 10.2 | 16.3 | 42.5 |

We hoped that jemalloc's own last-in, first-out cache would let us delete [ours](row-pipeline.md). Ours still saves 1 to 3%, so it stays. We also expected longer lists to absorb the boxed
rows of a whole batch, and they gained nothing.

The storm pays more. In two such comparisons a waiter cost the leader 23.9 and 24.2 µs instead of 22.8 and 22.9. With its clean-up, that is 25.3 and 25.2 instead of 24.1 and 25.1.
The storage threads took 17.7 and 16.9 µs instead of 16.1 and 14.2. Never returning pages brought the second figure to 15.7, so about half of that loss is page faults.

## Whole clusters

Three nodes on one 32-core machine, with link-time optimisation, in alternating runs. The machine's host was busy, so both builds were slower than usual.
*Before* is `39df960` with inline rows and no budget. *After* is `5cfd742`. The checker passed in all runs.

| | Before | After |
|---|---|---|
| `settlement --scale 1`: largest node, MB | 509; 529; 532 | 366; 364; 371 |
| Waiters resubscribed, s | 8.0; 8.4; 8.4 | 8.7; 8.8; 7.6 |
| Bystanders' worst p99, ms | 80; 53; 62 | 82; 47; 35 |
| CPU µs per message | 358; 377; 362 | 362; 387; 394 |
| `hub` at peak, thousands of messages/s | 73; 67; 61 | 68; 82; 64 |
| `call` | 156; 159; 235 | 191; 188; 167 |
| `chain` | 86; 81; 100 | 83; 97; 86 |
| CPU seconds of all four workloads, with set-up and generator | 1,186; 1,205; 1,207 | 1,264; 1,264; 1,237 |

**We accepted about 5% more CPU time for 31% less memory.** No change of throughput or latency shows. The short runs at peak used the same memory as before, 82 to 137 MB.
The peak here is above the 262 MiB of the slower run, and the difference was not attributed. Pages that wait 10 s to be returned are a candidate.

## The thread cache is gone

Its 1 to 3% showed only in the microbenchmark, never in a cluster's throughput or latency, and it was 130 lines of `unsafe` code under every allocation. jemalloc now serves Rust directly.
