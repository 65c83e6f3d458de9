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
- The cost is linear in the initial memory, which is why that is limited to 4 MiB and the guest stack is 64 KiB.

## Yielding

A looping delivery must not hold its shard's thread for its whole fuel allowance. Each delivery runs on a
Wasmtime fiber and yields after a slice of fuel. A syscall suspends the fiber too, and the kernel answers on
its own stack. The alternative, a raw pointer to the kernel inside the store, saves two fiber switches per
syscall and needs `unsafe`; it was not built.

Syscalls are metered apart from instructions because `Store::set_fuel` restarts the yield interval: charging
the store would let a loop of syscalls run without ever yielding. We also feared that `memory.fill` costs one
unit of fuel whatever its length. A test shows that Wasmtime 48 charges by length.
