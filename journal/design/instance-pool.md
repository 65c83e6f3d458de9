# The pool of idle instances

## Problem

Each worker kept its 32 most recently used instances. With 33 modules called in turn, every delivery created one: a call took 283 and 319 µs of a node's CPU time, against 84 and 89 µs with 32.
Nothing reported it.

## Decision

| Choice | Reason |
|---|---|
| 64 MiB for each worker, counting the pages that deliveries have written | An SDK module declares over 1 MiB and writes a few pages. Counting the declared size would allow only about 50 modules. |
| An instance counts as at least 256 KiB | It reserves 8 GiB of address space. Eight workers with 256 each take an eighth of a 47-bit space. |
| An arbitrary victim | By recency, a cycle that exceeds the pool by one module misses on every call. Now 17 modules in a pool for 15 miss at most 8 times in a round. |
| A miss drops the instances of modules that the cache has evicted | Each holds its machine code, which the pool does not count. |

`vatwork_process_instance_miss_count_total` counts the misses. The test is `crates/engine/tests/instance_pool.rs`.
