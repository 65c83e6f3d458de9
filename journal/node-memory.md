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

## Purging on a serving thread

The [slow-step log](../docs/monitoring.md#slow-steps) of those six runs showed four to six steps of 12 to 39 ms in each upgrade. Nearly all were CPU time, on
any thread and in any phase, and on one node they were often about 4 s apart. That is mimalloc's period for returning free pages, which it does in whichever
thread frees a page next. A background thread now does it once a minute.

**The cause is inferred from the period, and the gain is not shown.** The runs were not repeated on that machine. On 2-core VMs, with smaller heaps, such steps were
rare before the change, and one of 14 to 15 ms still occurred in two of eight runs after it. The largest node there rose from 199 and 204 MB to 217 and 222.

The same runs gave a likely cause of an earlier worst p99 of 267 ms on one machine, which did not recur. In the worst of the six (54 ms, against 20 to 29),
all three nodes logged several syncs of 18 to 29 ms at the same instants. They share one disk, so no quorum avoids its stalls. What stalled the disk is not known.
