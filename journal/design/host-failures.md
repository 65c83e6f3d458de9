# A host's failure is never a guest's outcome

## Problem

Two probes of 0.3 committed an outcome that depended on the machine.

- Under `RLIMIT_DATA`, `mprotect` failed during `memory.grow`. Wasmtime's default `memory_grow_failed` ignores the error, so the guest saw -1, its
  allocator trapped, and a saved one-way message became a dead letter. The cluster stayed healthy.
- Under `RLIMIT_AS`, the instance that validates a module could not be reserved. The module was cached as invalid, and its component was suspended.

`begin_execution` already had the right rule, as a panic, but only for one of five places where Wasmtime can fail: loading code, the validating
instance, a delivery's instance, a fiber's stack and growth.

## Options

| Option | Verdict |
|---|---|
| Discard the delivery and retry it on the same node | The kernel would need a third status beside a result and a trap, and a node that stays short of memory would stall its shard while it looks healthy. |
| Commit only `Trap` and a typed error of the engine's imports, and stop for everything else | It fails safe for an unknown host error, but Wasmtime reports several deterministic faults of a module as plain strings: a second table, or growth past the memory type's 4 GiB. Each one that the list missed would let one module stop every replica in turn. |
| **Stop if the error's chain has an operating system error or `OutOfMemory`** | Chosen. No guest can produce those types, and one function serves all five places. |

Rust's own allocator already aborts the process when it is refused memory, so stopping adds no new failure mode.

A first idea for growth was a flag that `memory_growing` sets, so that `memory_grow_failed` could tell a permitted growth from one past the declared maximum.
Wasmtime also calls `memory_grow_failed` *before* `memory_growing`, for a size that the type cannot represent. A guest that grew once and then asked for
8 GiB would have found the flag set, and stopped the node.

## Address space

A limit on virtual memory would now stop a node at some later delivery, and again after each restart. So a node reserves and releases its instance
pools' address space at start, and refuses with the remedy. Smaller reservations would avoid the requirement, but cost a bounds check on each access.

## Test

`crates/engine/tests/host_failures.rs` sets both limits on its own process. It also guards the assumption that Wasmtime keeps the `Errno` in its errors.
A failing fiber stack and a failing load of code are not provoked.
