# Resetting guest memory between deliveries

## Problem

A delivery must start from the module's initial memory and globals. Otherwise an answer could depend on
which leader ran the previous delivery. The reset is paid once per message, so it bounds the throughput of
one component.

## Options

Measured with `measure_delivery` (an example of `vatwork-engine`): 300,000 `increment` deliveries of the
127 KB counter, one syscall each, every result checked. Five alternating runs on an otherwise idle 32-core
AMD EPYC VM.

| Option | Commit | Median | Range |
|---|---|---|---|
| Reuse one instance; copy the initial image over its memory and restore its globals | `618dcfb` | 5.0 µs | 4.8-6.1 µs |
| A fresh instance from Wasmtime's pooling allocator, pages kept resident, copy-on-write off | `a942e29` | 8.4 µs | 7.4-12.8 µs |

We expected the fresh instance to cost about 20 µs, from an early prototype. It is far closer than that,
probably because `linear_memory_keep_resident` avoids an `madvise` call and the page faults after it. The
copy still gains 3.4 µs per delivery, and needs no pool sized at start-up, so it stays.

## What reuse costs

A fresh instance is clean by construction. A reused one is clean only if the reset covers all mutable state:

- Globals that a module does not export are invisible to the host, so the engine rewrites the export section
  to add them.
- Tables and passive segments cannot be restored cheaply, so the seven instructions that change them are
  refused. The Rust examples contain none.
- Memory cannot shrink, so an instance that grew is dropped. The SDK's allocator therefore starts inside the
  initial pages.
- A full copy is linear in the initial memory, which kept the SDK's heap at 40 KiB until card marking replaced it.

## Card marking

`memmove` was 10% of a saturated `hub`'s profile, and a delivery that outgrew the small heap cost a new instance. Cheaper ways to
restore all 128 KiB gained nothing in a microbenchmark: a copy took 1.51 µs, filling the zero parts 1.44 µs, and comparing before
writing 1.75 to 1.96 µs. Remembering only the stack and heap extents was rejected, because a module that writes elsewhere would leak data to
the next component.

The engine now inserts a barrier before each store, which marks a 1 KiB card in a second memory, and restores only marked cards.

| `measure_delivery`, three alternating runs | Full copy (`baseline`) | Card marking (`5714c58`) |
|---|---|---|
| One delivery, µs | 4.9; 5.2; 5.7 | 2.4; 2.5; 2.3 |
| Compilation, ms | 189; 191; 213 | 230; 229; 235 |

A store costs about 8 more fuel. In exchange the initial memory's size is free, so the SDK's heap is now 1 MiB. On 2-core machines the gain was
lost in the noise: `hub` gave 44,100, 31,800 and 28,700 calls/s before, and 40,200, 30,900 and 47,400 after.

## Yielding

A looping delivery must not hold its shard's thread for its whole fuel allowance. Each delivery runs on a
Wasmtime fiber and yields after a slice of fuel. A syscall suspends the fiber too, and the kernel answers on
its own stack. The alternative, a raw pointer to the kernel inside the store, saves two fiber switches per
syscall and needs `unsafe`; it was not built at first. The kernel [now answers on the fiber](row-pipeline.md).

Syscalls are metered apart from instructions because `Store::set_fuel` restarts the yield interval: charging
the store would let a loop of syscalls run without ever yielding. We also feared that `memory.fill` costs one
unit of fuel whatever its length. A test shows that Wasmtime 48 charges by length.
