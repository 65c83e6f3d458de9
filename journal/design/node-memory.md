# A node's memory

## Indexes and filters

RocksDB held each file's index and Bloom filter outside the block cache, so that a read of a missing key needed no block. That costs over a byte
for each row, without a bound. They are now partitioned and cached, with only their top levels and level 0 pinned.

60 million small rows, a cache of 48 MiB, 200,000 reads of each kind, one run on a loaded machine:

| | Outside the cache | Inside |
|---|---|---|
| Anonymous memory after opening; after the reads, MB | 93; 149 | 36; 68 |
| Missing key; present key in a narrow range, µs | 2.0; 5.0 | 2.7; 4.4 |
| Missing key; present key anywhere, µs | 2.5; 17.3 | 7.2; 29.1 |

Uniformly random reads of a large state pay for it. A larger `state_cache_mib` should buy that back.

## An idle node

A node kept everything after a run. Now, after 10 to 15 s with at most one log sync a second, it drops its row caches and block cache, flushes its
write buffers and memtables, and trims both allocators. The first calls afterwards read from the page cache.

Three nodes of eight workers on an idle 32-core machine, 21 s after `bench settlement --scale 1`, three alternating runs. The ranges cover all nodes.

| | Anonymous, MiB | The executable's pages, MiB |
|---|---|---|
| Before | 291 to 477 | 28 to 33 |
| After | 70 to 110 | 28 to 33 |

Twelve nodes on 2-core VMs held 48 to 76 MiB in all, a minute after a run at scale 0.4 in which they peaked at 88 to 219.

**The target of 40 MB is still missed after a run.** The executable alone takes 28 MiB by then. Unmapping those clean pages would lower the figure
and free nothing that the operating system cannot already take, so it was not done. Of one node's remaining 61 MiB, 34 were mimalloc's, 14 glibc's
and 5 machine code. How much of the first two is fragmentation is not known.

### Small commits kept a node busy

One node [kept its caches for 75 s](repeated-runs.md) while it made small commits. Their source was not identified, but the code has one: a shard with a pending timer commits its clock up to once a second, which alone reaches the limit.
An interval of 5 s is now idle if it logs at most 32 KiB. The release comes after 10 s and whenever the idle time doubles, because compactions and reads fill the caches again.
It also drops idle Wasm instances, and shrinks the scheduler's and the sessions' tables, which a heap profile showed at 2 MiB.

With [jemalloc](allocator.md), nodes of one worker held 29 to 35 MiB of anonymous memory after three minutes of overload, and 59 to 68 after the [soak](repeated-runs.md#a-soak-after-the-fixes) with its 70 modules.
Mapped files added 32 to 40, so **the target is still missed**. In the first case, one node's profile showed 5 MiB live. Another had 19 MiB of active pages, and used 0.5% of a core.

### The control leader

It idled at 74 MB among [996 nodes](thousand-machines.md), 40 above the median. Every node connects to it while the cluster forms. Those connections close after 60 s, which was after both releases.
One run of each build, with 150 nodes on one machine, in MiB of anonymous memory:

| | Median node | Largest node, with about 150 connections | Largest node, after they closed |
|---|---|---|---|
| mimalloc | 4.7 | 9.5 | 9.5 |
| jemalloc, built with statistics and profiling, and the repeated release | 6.9 | 10.6 | 7.9 |

The old excess is 33 KiB for each node, or about 34 MB at 996. Most of it now returns, but a new node takes 2 MiB more. This was not repeated at 996.

## Purging on a serving thread

This purger went with mimalloc. jemalloc has a thread of its own.

The [slow-step log](../../docs/monitoring.md#slow-steps) of those six runs showed four to six steps of 12 to 39 ms in each upgrade. Nearly all were CPU time, on
any thread and in any phase, and on one node they were often about 4 s apart. That is mimalloc's period for returning free pages, which it does in whichever
thread frees a page next. A background thread now does it once a minute.

**The cause is inferred from the period, and the gain is not shown.** The runs were not repeated on that machine. On 2-core VMs, with smaller heaps, such steps were
rare before the change, and one of 14 to 15 ms still occurred in two of eight runs after it. The largest node there rose from 199 and 204 MB to 217 and 222.

The same runs gave a likely cause of an earlier worst p99 of 267 ms on one machine, which did not recur. In the worst of the six (54 ms, against 20 to 29),
all three nodes logged several syncs of 18 to 29 ms at the same instants. They share one disk, so no quorum avoids its stalls. What stalled the disk is not known.
