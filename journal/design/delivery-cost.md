# The cost of a delivery, and a profile-guided build

The aim was to halve the hub's CPU time for a waiter [once more](row-pipeline.md), and to shorten compilation. **It was not reached.** Changes to the
source gained about 10% for a waiter and nothing overall for a call. Profile-guided optimization gained 15 to 29% for a whole node.

## Method

The machine was heavily loaded, and one build's thread CPU time varied twofold within minutes. So the builds of each comparison ran **at the same
time on one core**. Two builds with the same speed then agreed within 2%. Compare figures only within a row.

## Where the time goes

No function takes 5% of a waiter. The guest takes 22%, the row caches 20%, RocksDB 9%, the allocator 8%, and the codecs, the engine, the transaction
and the rest of the kernel about 6% each. The machine has no hardware counters. We think that a delivery is limited by fetching its instructions: it
runs much code once.

At 15 µs for each waiter on a 2-core VM, the hub's thread could serve 67,000 a second, and 5 s needs 50,000. It served 30,000, so more than half of its time
goes to packets, ordinary calls and [waiting for a core](storm-profile.md). That is computed from earlier runs on those VMs.

In one run of 16 local nodes at scale 0.5, with the profile-guided build, 100,000 waiters took 2.9 s after the switch:

| Thread, % of the storm | Running | Waiting for a core | Idle |
|---|---|---|---|
| The hub's | 27 | 45 | 28 |
| The two busiest waiters' | 28; 26 | 55; 58 | 17; 16 |

A waiter costs its own shard about twice what it costs the hub. So with few nodes the waiters set the pace, and a local run cannot show whether the
hub is ever idle among 80. No pacing constant was changed.

## Profile-guided optimization

`scripts/build-optimized` trains on `settlement`, `call`, and `chain` by HTTP with idempotency keys. `make dist` packs its result. `make build` stays
plain, because this takes two builds. The plain build is `2d8c3eb` and the other is `b2651d2`, one refactoring later. Both have thin LTO, and ran as three real nodes in a closed loop.

| CPU µs for each message, all replicas | Plain | Profile-guided |
|---|---|---|
| `hub` | 33.5; 18.6; 11.2 | 23.8; 13.6; 8.5 |
| `chain` by gRPC | 38.2; 40.6; 40.8 | 30.8; 33.8; 29.9 |
| `hub` by HTTP, with payloads of 4 KiB | 75.7; 91.1; 105.6 | 64.6; 71.0; 84.5 |
| `call`, uniform, through sessions in other shards | 214; 226; 225 | 168; 171; 163 |

None of these four configurations is in the training set, though they share most of its code. `vatwork-shard-bench` was compared only with a build
without LTO, so its gains include that of LTO:

| | No LTO | Profile-guided |
|---|---|---|
| Waiter, µs | 17.0; 17.7; 18.0 | 14.7; 14.9; 15.9 |
| `hub`, µs | 8.9; 9.7; 9.2 | 7.5; 7.9; 7.7 |
| Compiling the hub, ms | 1,052; 1,047; 963 | 828; 835; 823 |

## Changes to the source

µs of the leader's thread in `vatwork-shard-bench`, without LTO.

| Change | Measured | Before | After |
|---|---|---|---|
| Codecs | Waiter | 18.8; 18.4; 18.7; 20.2; 10.8; 11.4 | 17.7; 17.5; 17.6; 19.5; 10.7; 11.2 |
| | `hub` | 9.9; 9.9; 11.4; 10.7 | 9.4; 9.5; 10.4; 10.0 |
| | Compiling the hub, ms | 1,063; 1,025; 1,047 | 1,016; 985; 997 |
| Uncached rows and sparser filters | Waiter | 17.6; 19.5 | 16.9; 18.1 |
| Imports without reads | Holders' leaders, as 900,000 references accumulate | 8.7; 11.8; 12.7 | 8.2; 9.2; 9.9 |
| Scans in one pass | Waiter | 16.7; 14.5; 14.5 | 16.5; 14.2; 14.3 |
| | Its clean-up | 0.77; 0.76; 0.52 | 0.57; 0.51; 0.36 |
| The same, and cached scans | Resolving a waiter | 37.3; 36.4; 37.6 | 33.7; 33.0; 34.2 |
| All, with a new allocator, boxed rows and other changes | Waiter | 12.0; 11.5; 11.9 | 10.5; 10.6; 10.9 |
| | `hub` | 5.2; 5.1; 7.0 | 5.4; 5.1; 7.0 |
| | Exporting a reference | 5.4; 6.3; 6.3 | 5.5; 6.5; 7.1 |

- **Codecs.** The SDK trusts the kernel's envelopes, so their decoder has no error paths. The encoder stores an integer as one word. Both are tested
  against postcard, which still decodes everything untrusted. The hub's module shrank from 392 to 364 KB.
- **Uncached rows.** An element or resolver that joins over 1,024 others is written back at once, instead of being evicted after it has left the CPU's cache.
  The small levels of a key filter take half as many keys. This build also boxed the cached rows, which by itself costs about 2% for a waiter or a call.
- **Scans in one pass.** A [bounded scan](bounded-scans.md) probed for tombstones and then read the same rows. It now probes only after meeting a long run of them.
- **Cached scans.** Removing an element that the guest had just scanned read it from RocksDB again.

## Three nodes on an idle machine

`settlement --scale 1 --duration 8 --hub-references durable`, with plain builds in alternation. The checker passed in each run. The later build also has
a cache budget, a new allocator and shorter turns.

| | `b2651d2` | `3cdb364` |
|---|---|---|
| Waiters resubscribed, s | 4.6; 5.6; 6.2 | 6.9; 6.6; 5.6 |
| Hub's callers, worst 1-second p99 in ms | 22; 21; 22 | 16; 15; 22 |
| Exporting 3 million references, s | 14.2; 16.7; 17.9 | 10.3; 13.2; 11.1 |
| Closing the contracts, s | 11.9; 12.4; 14.0 | 16.6; 16.1; 15.7 |

No cost of durable references shows: an earlier build took 5.2 to 5.6 s with transient ones. **Closing became slower here, and the storm probably did.** Six
shards hold all waiters, so we suspected the cache budget: in `vatwork-shard-bench`, one budget for all of the waiters' shards raised their cost by about a quarter.
On the loaded machine, the wall times of real nodes did not confirm it. With `row_cache_mib` at 32 and 256 in alternation, the storm took 8.2; 6.0; 5.1 and 13.1; 5.0; 6.5 s, and closing
16.6; 15.5; 16.3 and 13.3; 16.5; 14.2 s.

### The cache budget slows closing

So we profiled two clusters at the same time on the same 14 cores, without LTO, at `--rate 5000`. Figures are the CPU seconds of all workers. Each pair is one
such run. The machine's load varied, so compare only within a pair. The two versions reached a phase up to 20 s apart.

| First/second of each pair | Storm | Closing | Of closing, in RocksDB | Largest node, MB |
|---|---|---|---|---|
| `b2651d2`/`5ebd915` | 26/28 | 92/88 | 40/40 | 510/370 |
| The same, after 20/28 s of warm-up instead of 1 | 34/31; 43/44; 31/31 | 128/134; 124/137; 111/125 | 54/62; 52/66; 45/59 | 533/375; 513/353; 516/359 |
| `5ebd915`, `row_cache_mib` of 32/256 | 60/55; 27/27 | 137/106; 98/82 | 65/45; 45/34 | 359/364; 368/394 |
| `5ebd915`, without/with huge pages | 35/32; 37/36 | 119/111; 128/119 | 52/48; 58/54 | 363/463; 345/448 |

Closing's extra time is in RocksDB's reads, on the six busiest workers. In two runs, a budget of 256 MiB saved 16 and 23% of the phase's CPU time, which exceeds the regression.
It cost little memory, probably because the 4 MiB of each table then set the limit. The default stays, since a node that leads more shards could fill it all. No value between was tried.

**The storm's slowdown is still unexplained.** Its CPU time shows no consistent change at this rate. One pair at the default rate, with `e4b9bd9` as the later
build, took 54/95 s, but its storms were 24 s apart on an overloaded machine. Two candidates remain, and neither was isolated:

- The short turns may give calls a larger share of the waiters' threads, which would show only at a high rate.
- Exporting ends sooner, so more of its compactions overlap the storm. They had used 19 to 46 CPU seconds by its end, against 41 to 62 in the old build.

We first guessed that jemalloc had lost mimalloc's huge pages, but the old build had none either. Allocation takes no longer than before. Page faults grew up to
3.4 times, without a consistent rise of the workers' time in Linux. No commit was reverted by itself.

## What grows faster than the state

- **Exporting references.** Over five million, the hub's cost for each stayed between 6.0 and 7.6 µs. The holders' rose from 10 to 27 µs, two thirds of it
  in RocksDB. Each import read two absent rows, and such a read consults every level. Now an identity with one count is known to have no entry, and one scan
  shows that a message's 32 or more objects are all new. The storage threads' cost also doubled, from 5 to 11 µs. That is unchanged. The benchmark keeps all
  holders in one store, so it shows this at a smaller scale than 80 nodes would.
- **Closing contracts.** RocksDB's reads were a third of the hub's time, and each resolver is still read at random. No growth with the scale was established.
- Opening promises was not examined.

## What failed

| Attempt | Result |
|---|---|
| Guests with `opt-level = "s"`; `"z"` | Compilation 17%; 22% shorter, but `hub` 17%; 44% slower. Calls are costly in a guest. |
| Cranelift without optimization | Compilation 37% shorter, deliveries about 3% slower. Not adopted: half of the gain would be lost in the storm, and the cost lasts. |
| Only moving the body codec's helpers out of line | 6% less code, no change in time. |
| A simpler write barrier for copies of constant length | No change. We had guessed that the barrier hid the constant from Cranelift. |
| Guests with SIMD, and no unrolling of variable loops | Compilation 2% shorter, no other change. |

Only reasoned about: keeping deferred segments encoded, which would need a second decoding or a flag in the frame; and 128 rejections for each
destination instead of 64, which would halve the hub's packets but lengthen the bursts that bystanders meet.

## The cost of the fixes after release 0.1

The kernel's `call` benchmark seemed to have grown by 10%. These are Callgrind's instruction counts in the release profile, relative to release 0.1, with
20,000 calls a case and a storm of 40,000 promises. They include the driver.

| Part | Before | Idle tables skipped, hashes encoded in place | And no search in a queue of one |
|---|---|---|---|
| Calls, one in a batch | 1.075 | 0.992 | 0.983 |
| Calls, 32 in a batch | 1.057 | 1.056 | 1.047 |
| The same, to 1,000 components | 1.045 | 1.045 | 1.039 |
| The same, from another shard | 1.051 | 1.046 | 1.039 |
| The retry storm | 1.051 | 1.029 | 1.019 |
| Spawning 1,000 components | 1.58 | 1.39 | 1.38 |

The whole process had grown by 9%, but two fifths of that were the spawns of its setup, which now describe and store layouts. Each batch also called
`flush` and `evict` for every table, so each new table cost every batch. What remains of a call is eight more lookups of cached rows, mostly for the session's
owner and quota, the record stamps and the spawn tree, and the fair queue. We suspected new allocations, but that was only a change of inlining.

## The cost of moves and method counters in release 0.4

Three alternating runs of `vatwork-shard-bench call` took 10.5; 10.3; 9.7 µs at `7ad17d7e` and 15.4; 11.3; 13.8 µs at `b3dc0657`. **We could reproduce only
2 to 8% of slowdown, and compiling the kernel as one codegen unit removes it.**

All builds below have thin LTO. Instructions are Callgrind's count for each message, with the driver, in the second run of 20,000 messages. For that count
the benchmark was patched to read no clock. Times are the leader's µs, from builds that ran at the same time on one core of a loaded machine.

| Build | `call`, instructions | `chain`, instructions | `call`, µs | `chain`, µs |
|---|---|---|---|---|
| `7ad17d7e` | 59,497 | 116,569 | 18.5; 19.0; 18.4; 18.9 | 52.2; 50.7; 51.8; 52.9 |
| `8e58ccd7` | 61,698 | 121,256 | 19.9; 20.3; 19.5; 19.7 | 55.7; 54.1; 56.0; 54.9 |
| **With one codegen unit for the kernel (adopted)** | 59,318 | 115,943 | 18.5; 19.1; 18.4; 19.0 | 52.2; 50.6; 51.2; 52.3 |
| Instead, one read of the lane's head fewer | 61,893 | 121,051 | | |
| And `HolderKind` hashed as one word | 61,600 | 120,752 | 19.6; 20.1; 19.4; 19.7 | 55.3; 53.7; 55.6; 54.6 |
| And a fast path for integers below 128 | 61,637 | 118,624 | 19.6; 20.3; 19.4; 19.8 | 54.8; 53.0; 55.3; 54.4 |

An earlier comparison of the first two builds differed by 4 to 6% for `call` and 1 to 3% for `chain`.

No feature stands out in the profile. The functions that count methods take about 220 instructions of a call. Automatic placement, which the table leaves off, adds 72
to `call` and 591 to `chain`. The largest differences are hash table operations and key encoders that were no longer inlined: a call made 11 out-of-line calls to
`rustc_entry` instead of 3. We think that the kernel's growth changed its partition into codegen units. The older commit was not built with one unit, so it may gain as well.

One unit costs build time: on the loaded machine, the workspace's crates of `vatwork` took 332 s instead of 220 s, with the same CPU time. The simulator's profile keeps its 256 units. The gain was
not measured on an idle machine, with real nodes, or in a profile-guided build.

The three changes to the source were dropped. The first two are within the noise of inlining. The third gains about 1% for `chain` only, and changes every guest.

Three real nodes on an idle 32-core machine, in alternation, then gave these peaks in thousands of messages/s. The second build also places components automatically.

| Commit | `call` | `chain` | `hub` |
|---|---|---|---|
| `7ad17d7e` | 234; 223; 237 | 77; 88; 79 | 97; 111; 94 |
| `231792e9` | 227; 223; 206 | 91; 76; 75 | 117; 77; 114 |

`call` may be 5% slower. The others differ by less than their runs do.
