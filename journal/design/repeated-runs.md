# Memory over repeated runs

On one three-node cluster, 26 successive benchmark runs took a node's peak from 200 MB to 409 MB without a plateau. Each run leaves its components behind.

## Reproduction

One node on two cores of a loaded machine led every shard. A round is six runs of 3 s: `call`, `chain`, `hub` and `settlement --scale 0.02`, each at several times
the capacity with `--on-refusal drop`, then `chain` through 1,024 HTTP connections, and `call` with 1 MB payloads. It adds about 7,700 components.
Each row is one sequence, measured before the fix below. Figures are anonymous MB; the executable adds about 37.

| Shards | `table_cache_bytes` | After round 2 | 4 | 6 | 8 | 10 | 11 | Then 27 s idle |
|---|---|---|---|---|---|---|---|---|
| 6 | 4 MiB (default) | 355 | 429 | 466 | 515 | 523 | 537 | 94 |
| 6 | 256 KiB | 219 | 240 | 248 | | | | |
| 1 | 4 MiB | 227 | 253 | | | | | |

The first sequence followed three rounds with idle periods, which left 66 and 71 MB after the first two, and the profiles below.
In all, its node had 107,000 components, the generator dropped 16 million calls, and the resident peak was 578 MB.

**Most of the growth is the row caches.** Each of a shard's 27 evictable tables has its own 4 MiB, and those with a row per component fill slowly. Of the 537 MB,
mimalloc held 431, glibc (RocksDB) 93 and everything else 14. With small caches, mimalloc's high-water mark stayed between 138 and 152 MB after the first round.
The default sequence had slowed to about 7 MB a round but **was not flat**. The idle figure's rise from 66 to 94 MB was not attributed.
The one-shard node did not release its caches within 75 s of its last run. It still made small commits, whose source was not identified.

A separate node served 42,000 TLS connections, each with its own session, import and call. Half of the sessions were closed and half expired. Its anonymous memory rose
from 11 to 22 MB, and fell to 17 MB when idle. That is too few sessions to fill the caches, so it only bounds a leak at about 150 bytes for each.

## Three maps that had no bound

They were found by reading. Each kept an entry, an estimated 40 to 100 bytes, for every live component that had used it, until the leader changed. They explain only a few MB of the runs above.

| Map | Fix |
|---|---|
| Congestion marks; throttles | An expired entry was removed only by the next lookup of its key. Expired entries are now pruned whenever the map doubles. |
| The last name serial of each holder | At 25,000 entries the map is emptied, and a holder without an entry continues above the highest evicted serial. |

Starting a new epoch would also empty the serials, but it needs a commit and resets the shard's statistics. It was not tried. After an eviction, a forged timer, resolver
or abandoned object name below that serial is treated as stale instead of trapping, as one of an earlier epoch already is. It carries no authority.

## A soak after the fixes

The caches now have [one budget](cache-budget.md), and the process has [one allocator](allocator.md). Three nodes with `core_count = 2` shared two cores of a loaded machine for 16 minutes.
A round is `call`, `chain`, `hub`, `settlement --scale 0.02` and `call` by HTTP with idempotency keys, each for 6 s at several times the capacity, and then 1 MB payloads. Each run opens new connections and
leaves its components behind. The round ends with five components that are deployed, upgraded to a new module and terminated. All 84 runs of 14 rounds passed the checker, and 23 million calls were dropped.

| Maximum in the two minutes up to minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | Then 50 s idle |
|---|---|---|---|---|---|---|---|---|---|
| Node 1, which compiles and ran the heap profiler, MiB | 189 | 207 | 241 | 248 | 244 | 276 | 269 | 286 | 110 |
| Node 2 | 134 | 180 | 215 | 225 | 202 | 211 | 196 | 224 | 93 |
| Node 3 | 150 | 191 | 173 | 232 | 238 | 217 | 217 | 238 | 95 |
| Node 1's log on disk | 137 | 145 | 146 | 154 | 154 | 145 | 153 | 153 | 129 |
| Node 1's state on disk | 39 | 62 | 78 | 100 | 130 | 147 | 160 | 179 | 162 |

Two nodes and the log are flat from minute 8. **Node 1 still rose.** Its live heap peaked at 131 MiB in the first half and 148 in the second. A sample of 105 MiB held 48 of block cache,
23 of write buffers, 5 of memtables and about 15 of cached rows. The 70 modules' machine code, which is cached up to 64 MiB outside the heap, probably explains part of the rise; that was not measured.
The state grows because components remain and keys are kept for 24 hours, so this soak cannot show its plateau.

## Profiles under overload

The same node, `perf` for 3 s, one run each. Other processes shared its cores, so the throughputs are not comparable, and the [loss of goodput](load-shedding.md) did not appear.

| | Node CPU per message, µs | Gateway thread's CPU, relative to the shard thread's | Shard thread: kernel; guest; hash tables, % |
|---|---|---|---|
| `hub`, 3,072 in flight | 24.7 | 0.25 | 23; 19; 11 |
| `hub`, 200,000 offered | 21.6 | 0.24 | 24; 23; 9 |
| HTTP `chain`, 512 in flight | 100 | 0.51 | 28; 14; 17 |
| HTTP `chain`, 40,000 offered, 4,096 connections | 107 | 1.11 | 27; 15; 19 |

Overload does not change the `hub` leader's profile on one node, so the cause of its loss on three remains unknown. Through HTTP, the gateway becomes the busiest thread:
42% of it is Linux, and 22% is hyper, tokio and rustls. The gateway's and its client's own code is 6%, so refusing earlier in the handler would save little.
