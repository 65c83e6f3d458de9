# Inputs that cost far more than their size

## Compilation

Modules were limited only by size. We generated five kinds, and ran `vatwork upload` on each (development build with
optimised dependencies, one run each, before the write barrier existed).

| Module | Size | CPU | Peak memory |
|---|---|---|---|
| 150,000 plain instructions in one function | 300 KB | 0.5 s | 83 MB |
| 10,000 empty loops | 30 KB | 0.6 s | 136 MB |
| 20,000 empty functions | 120 KB | 1.6 s | 152 MB |
| 10,000 indirect calls | 70 KB | 1.0 s | 226 MB |
| 2,000 locals that are live across 2,000 loops | 48 KB | 6.8 s | 526 MB |

At 8 MiB any of them would exhaust a node, and followers compile too. The engine now estimates the cost from these
figures while it validates, and allows about 135 MB for a function. That is a model, not a bound: another pattern may be
superlinear in the compiler. Compiling in a child process under a memory limit would be a bound. We did not build it,
because its verdict could differ between replicas.

## Responses

A 100-byte `Fetch` can return a stored result of 1 MB. With 32 connections that each sent 512 of them and did not read,
a node peaked at 416 MiB even with a node-wide limit on unread responses, since the copies waited for a commit in the
kernel. Refusing fetches beyond 16 MiB of such copies brought it to 151 MiB.

The tests at and above each limit peak at 129 MiB (gRPC) and 75 MiB (HTTP). They assert the peak resident size instead of
running under an address space limit, which the sandbox's 4 GiB reservations exceed.
