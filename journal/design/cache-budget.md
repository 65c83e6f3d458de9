# One budget for the row caches

## Problem

Each of a shard's 27 evictable tables had 4 MiB of its own, so a node's memory [grew with the shards that it led](repeated-runs.md).

The limit was not what it seemed, either. In a sampled heap profile of `settlement --scale 1`, a leader had 158 MiB live, and over 100 were the
caches' slabs. A slab held its rows inline, doubled when it grew, and shrank only below one eighth full. The limit counted occupied slots alone.
During the set-up, single deliveries that create thousands of rows had left 50 MiB of slabs in tables that keep only 256 new rows.

## The budget

| Option | Outcome |
|---|---|
| An equal, fixed part for each led shard | Reasoned about only. A hub beside idle shards would get a fraction of the memory. |
| One clock over all tables | Reasoned about only. A stream of results or promises would evict the component rows that every delivery reads. |
| Two shared counters | Chosen. |

Each kernel adds its size to one total of the node. It may use what the others leave, and always an equal share. Above both, it lowers one limit for
all of its tables, so the largest shrink first. The key filters count too. A step frees what the kernel added, and at most 256 KiB more. An idle kernel takes a step at each
tick, so the total can exceed the budget for some seconds after the load moves to another shard.

Eviction changes no result. In the simulator a node's kernels share one thread, so the counters are deterministic. The 4 MiB of each table remain as a cap:
without it a lone shard would fill the whole budget with rows that it never reads again.

The default of 32 MiB is eight full tables. No other value was tried, and the budget was not measured apart from the next change.

## Boxed rows

A slot is now a pointer, so a vacant one costs 16 bytes instead of several hundred, and tables reuse each other's blocks. Growing a slab no longer copies
megabytes. A slab made of fixed chunks would avoid the allocation for each row, but its vacant slots would still need counting; it was not built.

[The allocator's entry](allocator.md) has the cost in CPU time, at most 2%, and the memory of both changes together.
