# Compiling a module once

## Problem

Every node compiled every module that it needed, on one thread. For the hub's module of 417 KB that took 1.4 to 4.5 s on a 2-core VM, out
of 5 s for the whole recovery, and it [more than doubled the p99](upgrade-tail-latency.md) of the hub's callers. The followers then compiled
during the storm. A hub's leader with one saturated core took 33 s.

## Making the compiler faster

Compiling the hub's version 2 on a loaded 32-core machine, pinned to three cores. One run each; repeats of the first row ranged from 780 to 850 ms.

| Option | ms | Machine code, KB | Verdict |
|---|---|---|---|
| As it was | 846 | 1,388 | |
| No optimisation | 553 | 1,548 | Rejected, since it would slow every delivery. That was not measured. |
| Single-pass register allocation | 575 | 2,575 | The same. |
| No fuel; no write barriers | 719; 757 | 1,136; 1,107 | Both are needed, and neither dominates. |
| No unwind tables; no lazy table initialisation | 961; 981 | 1,354; 1,392 | No gain. |
| Guests built with `opt-level = "s"` | 721 | 1,089 | 24% less Wasm for about 10% less time. Not adopted. |
| Three decoder functions not inlined | 869 | 1,320 | 4% less Wasm. |
| Cranelift's incremental cache, filled by version 1 | 928 | 1,388 | Rejected. |

**The incremental cache was the wrong guess.** The two versions share almost all of their source, and 360 of 701 lookups hit, but the hits were
only 13% of the cached bytes. The likely reason is that one added string moves the addresses of the constant data, which most large functions contain.

The dispatch closures are 108 KB of the module's 357 KB of code, and record decoders 78 KB. Both are mostly serde's derived code.

## Compiling elsewhere

- The live nodes form a tree with 16 children for each node. A node that lacks machine code asks its parent, and the root compiles. No node
  serves more than its children and the hubs' nodes, and 1,000 nodes take three hops. Nodes with a dedicated shard rank last, so a hub's leader
  compiles only as a fallback.
- The root compiles functions in parallel. The thread count falls with the cost of the largest function, so the [bound on memory](limits.md) holds.
- An upload starts the compilation.
- A transfer has its own connection and threads, so the host and the simulator know nothing of it. A parent that is silent for 1 s, or has another
  compiler or processor, is skipped. AVX-512 is disabled, so that different generations of x86 processors can share code.

Only reasoned about: storing machine code in the replicated log, which would tie the state to one compiler and triple the log entries; accepting
code from the command line, which would let an operator token run native code; and dividing one module's functions among several nodes.

The benchmark used to upload version 2 during its set-up. That would now hide the compilation, so it uploads within the measured time, as
`vatwork upgrade` does. `--upload-early` measures an upgrade after an earlier `vatwork upload`.

| From the request to the answer | Before, without the upload | After, with it |
|---|---|---|
| 2-core VMs | 2 to 3 s | 0.9 to 1.8 s in 21 runs; with `--upload-early`, 0.15 and 0.18 s |
| Three nodes on an idle 32-core machine | Not measured | 0.22 to 0.27 s in six runs |

A transfer of finished code took 19 to 42 ms on one machine. Sharing and parallelism were not measured apart. What remains is the compiler's
time on two busy cores. The root is not chosen by its load or core count, and a slow root that still answers is awaited for up to 120 s.

The root was later changed to [a node that leads no shard](headline-runs.md).

## Large modules

An upgrade to a 7 MB module raised other components' worst p99 from 20 to 66 ms. The module was one log entry in the registry, one response,
and one log entry in the shard. Each of them now moves 256 KiB for each commit or round trip. A new leader deletes a module whose chunks are incomplete.

On 12 VMs of 2 cores under `bench call` at 5,000/s, four upgrades in 8 s to modules padded to 7 MB with random bytes. Alternating runs; the second
build also has an hour of other changes. Without upgrades, the worst 1-second p99 was 11 ms.

| | Worst 1-second p99, ms | Maximum, ms |
|---|---|---|
| One piece | 259; 246; 212; 169 | 355; 336; 262; 255 |
| Chunks | 38; 44; 37; 38 | 60; 68; 59; 64 |
| Chunks, one upgrade to the original 7 MB of code | 24 | 43 |

With a real 7 MB module on one machine, no step of any node took more than 3.6 ms of CPU time. The upload is still one message from the client,
and a new leader without compiled code still reads the module in one step.

## A delivery's largest commit

One delivery of map inserts, on one machine, by the [slow-step log](../../docs/monitoring.md#slow-steps):

| Inserts | Longest step, ms of CPU time |
|---|---|
| 1,000 | Below 3 |
| 10,000 | 10.6 |
| 130,000 | 224; 253 |

**This is not fixed.** A delivery is one atomic write set, so dividing it needs entries that take effect together. The limits page states the cost.

## Details as of 0.4

One node compiles each uploaded module, at low priority, and the others fetch the machine code from it through a tree. It is the live node with the
lowest ID, preferring those that lead no shard, and then those without a dedicated shard. A node compiles by itself if its source is silent for 1 s, runs another
version of the compiler, or has an incompatible processor.
