# A profile of the hub during its retry storm

On the 80 machines of [the scaling entry](scaling-out.md), 200,000 waiters took 16 to 18 s to resubscribe, against a target of 5 s. The suspects
were CPU per retry, packets to 79 peers, small commits, the pacing constants and congestion control. **It is the hub's CPU, and no single
part of it.** The VMs' speed drifts: compiling the same module on the hub's machine took from 1.4 to 2.9 s within 20 minutes.

## Profile

`perf` on the hub's leader at scale 1, commit `7277169` without LTO. Figures are the percentage of a core that its one kernel thread used.

| | Before the upgrade | Storm, 10,000 retries/s |
|---|---|---|
| Kernel, codecs and write buffer | 5.0 | 14.4 |
| Guest and engine | 6.8 | 13.3 |
| Linux | 7.6 | 11.6 |
| Hash tables and B-trees | 2.5 | 11.0 |
| Allocator | 4.0 | 10.4 |
| libc, mostly `memmove` and `memcmp` | 0.8 | 6.9 |
| RocksDB | 0 | 4.4 |
| Host, replication, Tokio and TLS | 3.8 | 4.4 |
| Total, with the rest | 33 | 79 |

- A rejection and its retry cost about 45 µs, so 40,000 a second would need almost two cores. Replication and sockets hardly grow.
- In a later storm the thread ran for 68% of the time and waited for a core for 28%, with 3,000 context switches a second. It is almost never
  idle, so neither pacing nor congestion control holds it back. The network tunnel takes a quarter of a core.
- 93% of the samples in the allocator's fast path follow its load from the free list, which is a cache miss.

## Changes

Scale 0.3 (60,000 waiters) at 25,000 messages/s. *Storm* runs from the switch to the last retry, and *clean-up* from there to the end. Each
figure is one run, and all have inline rows. Runs without latencies were stopped before the checker.

| Build | Storm, s | Clean-up, s | Hub callers' worst p99, ms |
|---|---|---|---|
| No LTO | 5.0 | 7.6 | |
| No LTO, longer slices | 2.8 | 5.1 | 36 |
| Thin LTO, which is the release profile | 2.8; 3.6 | 7.8; 6.9 | 39; not checked |
| Thin LTO, longer slices | 3.2 | 5.0 | 36 |
| Thin LTO, no gateway thread | 4.2 | 6.6 | 40 |
| Thin LTO, no gateway thread, longer slices | 3.4 | 5.3 | 37 |

- **Longer slices** were kept. Unless foreground work is backlogged, deferred segments are applied for 1.7 ms of a slice instead of 0.7, and the
  sweeper runs for 0.8 ms instead of 0.4. Clean-up is 30% shorter. The storm's mean fell from 3.9 to 3.1 s, but the ranges overlap. The median
  of the hub's callers during the storm rises from 13 to 17 ms; their worst p99 did not rise.
- **Inline rows** were kept. Keys and values of up to 40 bytes need no allocation in the cache, the overlay or the write buffer, which saves at
  least three for each small row written. These machines showed no gain in time.
- **LTO** is not a change, but all earlier figures on these machines were taken without it.

## What failed

| Attempt, without LTO | Result |
|---|---|
| jemalloc, whose last-in, first-out cache should avoid the miss | Storm of 5.2 s |
| Transparent huge pages | 4.4 s, with about 30 MB more on the hub's node |
| A pipeline depth of 1, for fewer commits | 4.1 and 6.7 s |
| Sleeping between Cranelift's passes while deliveries run | The compiler fell from 57% to 24% of a core, and the upgrade took 5.0 and 6.4 s instead of 2.3. That was judged too costly; the gain in latency was not measured. |

Without a gateway thread, one run at scale 1 had medians of 6.3 ms for bystanders and 8.1 ms for the hub's callers, against 7.4 to 7.9 and 9.8 to 14.9.
The runs above did not repeat that gain, and the thread raises [peak throughput](http-api.md), so it stays.

## Result at scale 1

Default settings and four generators, in the order run. The checker passed in each. *New* is `3b08a1d` with both changes and thin LTO; *old* is
`7277169` without LTO. Latencies are the worst 1-second p99 in ms, with that before the upgrade in parentheses. Times run from the request.

| Build | Hub references | Bystanders | Hub's callers | Pause, ms | Recovery, s | Clean-up, s | RSS, MB |
|---|---|---|---|---|---|---|---|
| Old, under `perf` | transient | 135.5 (25.3) | 116.0 (42.6) | 2.9 | 23.2 | 57.8 | 203 |
| New | transient | 34.9 (18.1) | 40.4 (24.0) | 4.2 | 10.7 | 28.9 | 217 |
| Old | transient | 41.0 (25.8) | 43.8 (32.7) | 3.7 | 17.9 | 39.7 | 196 |
| New | transient | 28.5 (19.8) | 47.5 (28.6) | 5.1 | 14.4 | 32.1 | 206 |
| New, [plotted](hub-upgrade.svg) | transient | 27.4 (26.8) | 46.6 (36.4) | 3.2 | 13.1 | 31.9 | 214 |
| New | durable | 23.8 (20.0) | 53.1 (30.0) | 2.6 | 15.7 | 18.3 | 197 |

Another durable run recovered in 18.1 s, and was stopped before the checker. An earlier build took 16.3 s, so **with durable references no gain is shown**.

## What limits it now

- **The storm.** The hub's thread serves 13,000 to 21,500 retries/s. Reaching 5 s needs a core at least three times as fast, or durable resolvers.
  [A later entry](row-pipeline.md) halves the cost instead.
- **Bystanders.** Their worst seconds often fall after the storm, when only the hub's nodes have work left, and coincide with steal time. In the
  first new run, one VM lost 86% of a core, against a median of 6%. At the 135 ms peak, three lost up to 71, 83 and 96%, one of them during a
  compaction. Moving leadership away from such a node was not tried.
