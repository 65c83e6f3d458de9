# The stalls and the tail on 80 machines

## Questions

1. Release 0.4's default settings refused up to 1.2 million calls at nominal load, and a call took 56 s. With the fixes of its wrong answers, are the causes still the same?
2. With one measure of load, leaderships that spread again, moves that repay their cost and windows that recover, are there no refusals, and is the default as fast as `--placement near`?
3. Where does the time go then?

One machine cannot say. The stalls come from controllers that react to steal time, to 79 sources of moves and to a network's delay, and 80 nodes at this rate need more than 32 cores.
A smaller cluster has fewer sources for each destination, and less chance that some machine is slow.

## Method

80 VMs of two cores in three failure domains ran one node each, and four of four cores the load, with [the recorder](../../audit/profiling/README.md) on all. Every run had a new cluster.
**This page lists every run. The checker passed in all.** The median machine lost 1 to 5% of its time to its host, and a tenth over 7 to 26%, which is less than in [0.4's runs](release-proof-0.4.md).

The workload is `settlement --duration 20 --cross-market 0.1`. The default has `--settle 120`, and `near` has `--placement near --automatic-placement off`.

## The final runs

`2f629206` against 0.3, with seeds 50101 to 50103 on one set of machines. Later commits changed the share of a termination's fan-out, and nothing else that this workload uses.
The default alternated with placement off, and 0.3 with `near`. The second group ran up to half an hour after the first, so ratios between the groups include the machines' drift.

The default and placement off had `--warmup 0`, and the latter `--ramp 25000 --step-duration 120`, so that both count 140 s from the first call. The others count only the measured 20 s.

| | 0.3 | Placement off | `near` | **Default** | Target |
|---|---|---|---|---|---|
| Refusals | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | **0; 0; 0** | Met |
| Slowest call, ms | 468; 340; 303 | 318; 527; 199 | 77; 121; 143 | **496; 392; 469** | No slower than placement off: [see below](#the-slowest-call) |
| The same, in the measured period | 468; 340; 303 | 158; 256; 199 | 77; 121; 143 | 132; 148; 125 | |
| Trades' worst p99 in the upgrade, ms | 230; 194; 240 | 109; 137; 117 | 41; 46; 49 | **52; 50; 52** | 1.2 times `near`'s: **1.25**; 1.09; 1.06. A quarter of 0.3's: 0.22; **0.26**; 0.22 |
| The same before it | 207; 204; 216 | 102; 146; 94 | 36; 35; 39 | 41; 37; 39 | |
| Trades' median, ms | 52; 41; 40 | 42; 45; 39 | 6.2; 6.4; 6.6 | 7.3; 7.9; 6.7 | 1.2 times `near`'s: 1.18; **1.22**; 1.02 |
| Moves | | | | 6,037; 5,942; 6,009 | 6,600: met |
| 93% of messages local after, s | | | | 70 to 80 | 120: met |
| Waiters resubscribed, s | 11.7; 11.4; 12.6 | 9.5; 8.1; 9.6 | 7.7; 10.9; 10.0 | 7.5; 7.5; 8.1 | 0.6 times 0.3's: **0.64; 0.66; 0.64** |
| CPU per message, µs | 1,300; 1,284; 1,301 | 955; 999; 968 | 641; 616; 628 | 692; 686; 653 | Half of 0.3's: **0.53; 0.53;** 0.50 |

One run of `lifecycle --ramp 3000,10000 --step-duration 8 --rate 20000 --duration 10 --on-refusal drop` completed 9,813 trades/s at a median of 80 ms and a p99 of 229 ms, which **misses** 100 ms.
Offered 20,000/s, it had a goodput of 15,630, and missed no deadline. Its slowest trade took 1.8 s.

**Not run:** `--cross-market 0`, the loss of the hub's leader, and 0.4 on these machines.

## The slowest call

The default's is below the target's 0.64 s in every run, and its worst is below the worst with placement off. **But it was slower in two of the three pairs, and its median is 1.5 times as high.**
Placement [stays on](placement-stays-on.md): turning it off would double the p99, and make trades six times as slow.

Each of those calls came in the first 20 s, when most messages still cross shards. In the run that was examined, they were trades: no single call took over 0.2 s. The cause is not proven:

- **Relays.** A move's holds make its node a [hub](fan-in.md) for a moment. About 200 peers timed out behind a relay in those seconds, against 10 in the whole run with placement off. That timeout is 300 ms, and three earlier runs had a slowest call of 294 to 299 ms.
- **A segment can wait for the retransmission after 400 ms.** A change of relay reorders frames. A receiver reports each gap once, so it drops a second early segment silently (`Link::receive_segment`).
- **Frames are batched** for up to 60 ms at a node that many peers send to, and such a trade has eight hops.

## Where the time goes

The default with seed 50102, and `near` in brackets. The limits are [the earlier ones](where-the-time-goes.md); `perf` was not run.

| | Measured | Limit |
|---|---|---|
| A trade: median; slowest 1%, ms | 7.9; 43 (6.4; 38) | 4.2; 27 across shards |
| A single call | 6.8; 23 (5.4; 15) | 4.2 |
| Waiters resubscribed, s | 7.5 (10.9) | 2; about 6 at the hub's present cost |

| Machines | 50% | 90% | Last |
|---|---|---|---|
| Finished handling the rejections, s | 7.1 (10.6) | 7.3 (10.7) | 7.6 (10.8) |
| Finished upgrading 300 members, s | 2.5 (1.9) | 2.8 (2.2) | 2.8 (2.3) |
| Before the upgrade: busy, % of both cores | 17 (14) | 34 (30) | 56 (54) |
| Taken by the host, % | 3 (1) | 9 (8) | 27 (42) |
| The node waits for a core, % | 2 (2) | 9 (9) | 28 (32) |
| The log is syncing, % of the time | 17 (14) | 33 (27) | 42 (51) |
| An entry waits for its commit, ms | 3.0 (2.7) | 3.8 (3.5) | 5.3 (5.9) |
| In the storm: the worker has work, % of the time | 6 (4) | 37 (31) | 96 (93) |

Medians and the trades' p99 are within twice their limits. Most machines wait, and over half deliver nothing.

- **The p99** is that of the trades that cross shards: [eight sequential commits](what-a-hop-waits-for.md), each near its limit. It cannot reach 25 ms without overlapping them.
- **The storm** has no tail. All wait for the hub's worker, which delivered 32,800 (24,200) events a second. It differs more between the hubs' machines than between placements, and [its profile is flat](relayed-rejections.md).
- **CPU time** is within 11% of `near`'s, so moves no longer explain it. It is mostly packets and syncs.

## Earlier runs

The first three had one set of machines, and the others another. Their slowest call omits a warm-up of 2 s, or of 30 s for `near`.

| Build | Refusals | Slowest call, ms | Trades' median; worst p99 in the upgrade, ms | Storm, s | Moves |
|---|---|---|---|---|---|
| `90c21a59`, before these changes | 38,657 | 5,136 | 7.9; 358 | 9.5 | 8,940 |
| The same, `near` | 0 | 168 | 8.1; 47 | 6.6 | |
| The same, `lifecycle` at 8,000/s | 0 | 630 | 73; 349 | | 591 |
| `56fb9844`, two seeds | 0; 0 | 636; 294 | 6.2; 59 and 7.2; 54 | 7.1; 7.9 | 6,087; 6,004 |
| `--cross-market 1 --settle 60` | 0 | 295 | 24; 89 | **10.4** | 5,518, and still moving |
| The same with placement off, for 30 s | 0 | 453 | 39; 93 | 5.5 | |
| `lifecycle` at 8,000/s | 0 | 534 | 64; 303 | | 40 |

The storm beside continuing moves is worse than with placement off, which **misses** its target. One pair cannot separate that from the hub's machine.

**The machines ran the changes only together.** Each one's own gain is from a simulation or one machine: [the worker's load](worker-load.md), [leaders](leader-choice.md), [placement](placement-convergence.md),
[the share of moves](system-share.md), [stalls](stalls-and-overloads.md), [relayed rejections](relayed-rejections.md) and [keyed calls](cost-of-a-key.md).

## The scripts that showed the stalls

Each ran once on `415a81e9`, on six cores of its own, and held.

| Script | 0.4 | Now |
|---|---|---|
| Members flock to a hub | 80,000 refusals; calls of 4.6 to 5.6 s | No move and no refusal; 0.1 s |
| A saturated shard sheds | 0.45 to 0.63 of the throughput without moves | 0.78, with 60 moves. It still had 40 refusals, against none. |
| A slow 1.2 s | Refusals; calls of 3.4 to 4.2 s | None; 1.6 to 1.9 s |
| Leaders collect on one node | Calls of 13 to 27 s | One shard for each node; 0.09 s |

## Tests that these changes altered

Two models that had not written the changes read them.

| Test | Verdict |
|---|---|
| The four scripts that showed the stalls | Replaced by kernel, host and model tests, so no real node checks them. The test of exports accepts 0.6 of the throughput, where the script required 0.7: **less strict**. |
| The termination whose waiters have moved | Asserts the service rate instead of the number of items, which is still 3.7 times that without moves. |
| `refusals_do_not_displace_the_cheap_calls_...` | Runs 0.6 s longer. Its first 5,000 calls now count as a burst, so refusals begin after 1.6 s. Only the model that changed it has checked that. |
| `a_leader_whose_worker_loses_time_...` | Inverted on purpose: a starved leader that is CPU-bound now hands over. |
