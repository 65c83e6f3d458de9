# A write buffer in front of the state store

## Problem

In profiles of three saturated nodes, RocksDB's functions took 28% of the CPU on `call` and 31% on `chain`, and `memcmp`
8% more; the kernel's took 8%. The largest item was the search of the memtable's skip list. Two of a call's three writes
insert and delete its result, and a hop adds a promise, a watcher, a resolver and an outbox segment. Each lives for
milliseconds, but three replicas inserted it twice, flushed it and compacted it.

## Options

| Option | Outcome |
|---|---|
| Store a session's results in chunks | Reasoned about only. It helps results alone, and needs a second form of each rule that counts their names. |
| A coalescing buffer per shard | Chosen. It covers every table and repeated overwrites, and the kernel's logic is unchanged. |

A deletion cancels an insertion only if the store has no older row. Asking the store would cost the read that was to be
saved. The leader already knows, so the write set says it: `Insert` instead of `Put`. The in-memory store asserts that claim, so
the simulation checks it.

The state store has no write-ahead log, so the buffer adds no failure case: a crash loses a suffix of a shard's applied entries, and the
log replays it. A full buffer (2 MiB) goes to a background thread as one atomic write.

## Measurements

| | Before | After |
|---|---|---|
| RocksDB's functions and `memcmp` in the profile of `chain` | 39% | 5% |
| `chain` on three 2-core machines: CPU per message | 169 µs | 107 µs |
| The same: calls/s | 5,500 | 9,700 |

One run each. The second build also has the [ingress queue](ingress-queue.md), which changed this workload's log bytes by only 5%.

## A tree or a hash table

The first buffer was a B-tree, and B-trees then took 13% of the `chain` profile. Followers never scan, so the buffer and
the kernel's overlay became hash tables that build an ordered index on the first scan and drop it when scans stop. We
expected 7%. Three alternating runs, which also included the write barrier, gave 119, 121 and 123 µs per message before and
114, 127 and 110 after: no gain that these noisy machines could show. In a later profile the buffer's own functions took 6%.
