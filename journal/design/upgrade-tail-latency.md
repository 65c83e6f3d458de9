# Tail latency during the hub upgrade

## Method

`vatwork bench settlement` on 12 VMs of 2 cores, with the generator on one of 8, and builds without LTO. The checker passed in each run
that has latencies here. The VMs share their hosts: a call's median is 7-10 ms at light load, steal time reached 38% of a core, and
compiling the same module took from 1.4 to 4.5 s. **Each row is one run, so a difference under about 1.5 times may be noise.**
Latencies are the worst 1-second p99 in ms, with that before the upgrade in parentheses. *Storm* runs from the switch to the last retry.

At 25,000 messages/s, each of 12 nodes carries 6.7 times the load of each of 80. So most runs use 4,000 messages/s, which shows the hub's
own limits. The waiters' nodes still get 6.7 times their share of the storm.

## The problem

At `aa3cce7`, scale 1 and 25,000 messages/s, bystanders saw 12,910 ms (1,065) and the hub's callers 2,902 ms (532). The storm took 88 s.
Simulation had predicted 5 s and no delay, because it charged a retry 25 µs. On these machines one cost the hub about 80 µs, in a flat
profile led by memtable inserts, allocation and hash lookups. Slices ended at an estimated cost, so they overran by a similar factor.

## Changes

Scale 0.6, 4,000 messages/s. Each row includes those above it.

| Change | Bystanders | Hub's callers | Storm, s | Largest RSS, MB |
|---|---|---|---|---|
| None | 54 (15) | 73 (15) | 12.6 | 291 |
| Slices bounded by a clock; deferred segments | 56 (43) | 68 (19) | 8.6 | 231 |
| Bulk rows leave the cache early; a small base level; [the write buffer](state-write-buffer.md); [the ingress queue](ingress-queue.md) | 31 (21) | 38 (18) | 10.1 | 243 |
| Paced compactions; bounded tombstones | 32 (25) | 47 (18) | 13.8 | 229 |

The changes within a row were not measured apart, except as follows. The second row's lower RSS is probably from disabling huge pages.

- **A clock for slices.** Calibrated costs would still be wrong for a cold read or another machine, so a node passes the kernel a clock.
  Simulations keep the estimates, and so does every limit that can trap a guest or order messages. By itself, at scale 0.25: hub's callers
  42 to 33 ms, the hub's pause 6.3 to 1.5 ms, bystanders unchanged.
- **Deferred segments.** A rejection or retry that waits in an inbox is written and then deleted. Segments of 16 now wait in memory,
  unacknowledged, until they can run. [Retry storms](retry-storm.md) has the figures with and without.
- **Row caches.** Dropping a generation took over 2 ms at once, and rows that were written once displaced those in use.
- **Compaction.** A compaction used 1.8 CPU-seconds in the middle of the second row's storm, and the p99 of the hub's callers rose from about 33
  to 70 ms in one of those seconds. A compaction filter that sleeps cut its share of a core from 70% to 14%. **The gain in latency is not shown**:
  in the last row's run, the hub's machine also compiled 2.5 times more slowly. RocksDB's rate limiter was only reasoned about: it slows flushes too.
- **Tombstones.** One seek over 200,000 deleted rows in a memtable took 89 ms, on a loaded machine. The sweeper now covers them in 1,173 steps
  of 1.4 ms, which is 18 times the CPU. Each page is also scanned twice. A guest's own range scan is still not bounded in tombstones.

## Scale 1

Recovery and clean-up run from the request, so they include compilation. Set-up takes 60-70 s.

| Build | Messages/s | Hub | Bystanders | Hub's callers | Pause, ms | Recovery, s | Clean-up, s | RSS, MB |
|---|---|---|---|---|---|---|---|---|
| `aa3cce7` | 25,000 | transient | 12,910 (1,065) | 2,902 (532) | 16.2 | 91 | 124 | 372 |
| `f612fa1`: a deadline for each segment | 25,000 | transient | 2,106 (58) | 181 (27) | 5.6 | 23 | 50 | 245 |
| One segment in 50 ms | 25,000 | transient | 3,197 (1,120) | 69 (22) | 2.1 | 53 | 62 | 306 |
| The same | 4,000 | durable | 27 (22) | 41 (15) | 4.1 | 25 | 27 | 274 |
| The same | 4,000 | terminated | 31 (23) | 26 (11) | | 6.5 | 32 | 241 |

12 of these nodes are at their capacity at 25,000 messages/s: two of the three runs were overloaded before the upgrade. **The third row does not
show that slowing the storm helps a saturated waiter**, and its storm took twice as long. A second such run recovered in 58 s and was stopped early.

## Steady churn

One local node ran `test-components/churner` for 2.5 million rounds in 8 minutes, with an upgrade every 25 s and a block cache of 1 MiB.
It had 1,872-2,149 rows, 109-145 MB of log and 1-2 MB of state throughout. RSS rose from 67 to 85 MB in the first 1.5 million rounds and then stayed there.

## Other components

`vatwork bench call --scale 0.05 --distribution uniform --rate 5000`, while a component in one of the 12 shards does this:

| | Worst 1-second p99, ms | Maximum, ms |
|---|---|---|
| Nothing | 20 | 35 |
| A `start` that loops until it has no fuel, repeatedly | 17 | 32 |
| Endless retries, and doubling retries | 19 | 53 |
| An upgrade to a module of 7 MB | 66 | 167 |

The module is fetched, logged and applied in one piece, which is the likely cause of the last row. Compiling it raised a node's RSS from 106 to 300 MB.

## What failed

- **A lower priority for the compiler.** With 3,000 entries there is no storm, and the hub's callers still go from 13 to 32 ms while the new
  module compiles. `SCHED_IDLE` in place of nice 10 gave 33 ms. Steal time triples whenever both virtual cores are busy, so the contention
  seems to be in the host.
- **A deadline for each deferred segment.** 150 ms admitted 2,500 rejections/s to a saturated shard, which is more than its share, so its
  backpressure never took effect. It now takes one segment in 50 ms.

## What limited the targets then

- The hub's thread serves about 15,000 retries/s on these machines, and half that if its node also leads a waiters' shard. 5 s needs 40,000.
  No function has more than a tenth of the profile. Durable resolvers remove the storm.
- Compilation alone more than doubles the p99 on the hub's node, and takes 2-3 s of the recovery time. Compiling on another node was not tried.
- One delivery's commit, of up to 131,072 operations, is one step. It was not measured.

[Shared compilation](shared-compilation.md) has the later work on the last two.

## What the slowest calls wait for

A temporary build recorded every call's start, latency and leader. Those were matched with each node's [slow steps](../../docs/monitoring.md#slow-steps)
above 5 ms, its threads' CPU time and its steal time. 12 VMs, scale 0.4, 6,000 messages/s.

| When | The bystanders' slowest 1% |
|---|---|
| The storm | Calls to nodes that lead two waiters' shards. Their turns took 6 to 7 ms: two full slices of rejections. |
| Before and after | One VM at a time. In one run, a node lost 70 to 120% of a core to steal time for several seconds, and another's thread stood still for 102 ms without using CPU time. |
| One run of the first four | Each node answered nothing for 50 to 100 ms, every 5.15 s, without any slow step. That is also the period of the load reports, but the nodes' phases did not match theirs and the same binary did not repeat it. It is probably the VMs' network. |

In the storm, a call waits for about five turns. It arrives during one and is proposed at the end of the next. The follower receives it during a turn, and
acknowledges at the end of a later one. The result again leaves at the end of a turn. Three changes were tried, and **none was kept**:

1. After a slice of background work, a turn that has results or acknowledgements sends them and runs no slice.
2. One full slice of background work ends a turn, instead of two.
3. Only the upgraded component's shard uses [the longer slices](storm-profile.md).

| Changes, one binary | Bystanders' worst p99, ms | Hub's callers', ms | Recovery, s |
|---|---|---|---|
| None | 40.0; 53.4 | 26.9; 38.8 | 3.3; 3.5 |
| 1 | 35.8; 33.6 | 29.4; 31.1 | 3.5; 3.4 |
| 1 and 2 | 32.8 | 22.0 | 3.5 |
| 1, 2 and 3 | 25.3 | 22.1 | 3.4 |
| A later build: none | 39.5; 51.6; 45.1 | 29.6; 25.1; 19.6 | 3.4; 3.0; 3.3 |
| The same: 1, 2 and 3 | 30.7; 34.5; 41.2; 39.0; 55.4 | 23.4; 32.3; 30.0; 16.8; 23.2 | 4.3; 5.2; 5.8; 5.1; 5.1 |
| 3, with [other pacing](row-pipeline.md) | 37.9; 41.8; 31.0 | 29.4; 24.9; 23.0 | 5.1; 4.3; 5.0 |

The single run of 25.3 ms misled us: we took it to show that the waiters' shards do not limit the recovery. Repeated, the changes lengthened it by 1 to 2 s, and the
latencies overlap. The third is the likely cause, although neither the hub's thread nor the sampled waiter's was saturated. The first two, restricted to turns without a
foreground backlog, are `478091b`. They were removed because that form was never measured without the third, so they deserve another trial.

These waiters' nodes carry several times the storm of one in 80, where the calls were not traced. Dropping the gateway thread changed nothing (36.5 against 37.0 ms).
Moving leaderships away from a VM with steal time, and pacing memtable flushes, were not tried.

## A short turn after each background slice

Three nodes on an idle 32-core machine ran scale 1 at `b2651d2`, with `slow_step_ms = 5`. Figures are the bystanders' latencies in ms: the median over a phase's
1-second windows, with the worst in parentheses. Each row is one run.

| Data on | p50 before | p50 in the storm | p99 before | p99 in the storm | Median p99 in the clean-up |
|---|---|---|---|---|---|
| The disk | 2.2 | 9.7 | 3.8 (5.9) | 15.8 (27.0) | 4.1 |
| tmpfs, for diagnosis | 1.6 | 10.4 | 2.8 (3.5) | 16.3 (19.2) | 2.7 |

We had suspected flushes and compactions. But the clean-up is invisible, and the storm raises the *median* even without a disk. A call waited for three and a half
turns of about 3 ms: half of one on arrival, its own before the proposal, one during the commit, and one before its result left. Only the worst second on the
disk had another cause: log syncs of 11 to 20 ms on all three nodes, which share that disk.

A full background slice now ends its turn and leaves its batch open. The next turn delivers only what has arrived meanwhile, proposes both together and sends what
is ready. `478091b` removed only the last of the four waits. This also removes the second, and keeps the length of the slices.

`vatwork bench settlement --scale 0.3 --rate 25000 --duration 5 --warmup 1`, in three alternating rounds. Latencies are the worst 1-second p99 in ms.

| Build | Bystanders before | Bystanders | Hub's callers | Recovery, s |
|---|---|---|---|---|
| `1fc33d7` | 3.9; 4.9; 5.9 | 14.4; 15.2; 16.2 | 19.5; 19.8; 20.6 | 1.4; 1.5; 1.6 |
| **`1c4198f`: the short turn** | 4.5; 4.5; 6.0 | 10.6; 10.7; 11.4 | 15.1; 15.1; 14.7 | 1.4; 1.5; 1.3 |
| Also waiters' slices of 1.5 ms instead of 2.5 | 4.7; 6.5; 5.0 | 9.8; 8.7; 8.3 | 15.5; 14.7; 14.8 | 1.7; 1.5; 1.5 |

The shorter slices are `6cb5e06`, and were not kept. With them, one run on 80 machines recovered in 5.4 s, against 3.7 and 4.3 s without. Its hub's machine also seemed
slow, so the cause is not established. But in one of the runs without them, the storm raised the bystanders' median p99 by only 1 ms.

At scale 1 on the idle machine, `b2651d2` alternated with `1f548b3`, which has the shorter slices and many unrelated changes.

| | `b2651d2` | `1f548b3` |
|---|---|---|
| Bystanders' median p99 in the storm, ms | 16.1; 15.5; 16.0 | 10.4; 11.9; 10.8 |
| Their worst in the upgrade | 19.3; 23.1; 27.0 | 25.1; 90.5; 15.2 |
| Their worst before it | 7.8; 8.0; 6.1 | 11.5; 14.4; 13.2 |
| Hub callers' worst | 21.5; 28.4; 23.2 | 28.8; 43.8; 15.5 |
| Recovery, s | 5.0; 5.2; 5.2 | 6.1; 7.0; 5.8 |

**So the typical second of the storm improved, the worst did not, and the recovery is slower.** The 25.1 ms coincided with syncs of up to 19 ms on the shared disk. So did, with syncs
of up to 9 ms, the new peak before the upgrade, which came about 3 s after the load began in every run. In the 90.5 ms run, calls took up to 157 ms without any long step or sync. That is unexplained.

## Many nodes on one disk

With `--nodes 15` at scale 1, bystanders' worst p99 was 431, 256 and 255 ms, in episodes before and after the storm, on one node at a time. Its steps seemed
to use 6 to 28 ms of CPU time, so we looked for expensive periodic work in the kernel. `perf` then showed that over two thirds of the samples in those steps were in Linux,
mostly at the release of an interrupt-safe spinlock, beside the disk's completion handlers. So the thread probably shared its core with the interrupts of all 15
nodes' syncs. That time is charged to the thread, so it does not count as [starvation](starved-leaders.md).

One run with `--nodes 80` at `1c4198f` had 42.7 ms, against 49.7 before the upgrade. It logged 58,869 syncs and 337 steps of over 5 ms. Such runs measure the shared disk.

## The largest commit

A delivery at the limit of 131,072 operations holds its thread for about 250 ms. This was only reasoned about, and not changed. Committing it over several slices would
leave its own shard unable to seal a batch meanwhile, and each replica would still apply the one log entry in one step. A lower limit would only forbid the delivery.
