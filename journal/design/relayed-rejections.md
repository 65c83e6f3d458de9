# A storm after moves: relayed pages and bursts

## Problem

On 80 machines, 200,000 waiters resubscribed in 9.5 s after automatic moves, and in 6.6 s with the same placement from the start (`near`). Earlier runs on slower machines had 15 and 9.6 s.
The busiest market's worker had work for 48% of the time before the storm and for 81% in it. With `near` that rose from 27 to 47%.

A promise's record stays in the shard where its waiter made the call. That former host got the hub's page, returned the receipt at once, and sent one `Settle` for each promise to the waiter's new host.

**We expected the hub to do extra work for a moved waiter. It does none.** Counted in the kernel's harness, for 15,200 waiters of 380 components in 38 homes and 12 markets:

| | Unmoved | Moved | Moved, with this change |
|---|---|---|---|
| The hub's rows; log bytes, for each waiter | 2.2; 84 | 2.2; 84 | 2.1; 82 |
| Frames to the hub | 718 | 2,954 | 1,186 |
| Frames between the other shards | 0 | 5,337 | 1,314 |
| The markets' commits | 717 | 2,601 | 1,161 |
| Rounds | 402 | 413 | 404 |

The cost is fragmentation. A former host's 64 promises belong to waiters in every market, so with 25 markets each gets 2.5. It makes a commit, a frame and a segment for those, where an unmoved shard makes one for 64.
The harness charges nothing for a frame or a commit, so no earlier test noticed. Also, a foreground item made the market apply all deferred rejections at once, and the window counted none of them.

## Decision

- **The former host relays pages.** The new host stores them in the queue that it has for its own records, and applies them in the class `Retry`. Nothing is ordered behind an upgrade's rejection, so no guarantee changes.
- **The receipt comes from the new host,** with the retries, and names the record's shard. So the window covers the whole path.
- **The hub sends a former host one page for each shard that it relays to,** at most 16. It learns that number from the receipts, as a mean over its destinations. Without moves it is 1, and nothing changes.
  The hub reads as far ahead as those bursts need, up to 65,536 resolvers instead of 16,384.
- **Relayed pages wait for a frame** until they hold 64 promises for one peer, or the queue ends.

| Option, only reasoned about | Why not |
|---|---|
| Relayed pages without bursts | They would still hold 2.5 promises. |
| The hub sends to the waiter's host | It knows that only if it references the waiter. The record must still be settled, and its subscription answered. |
| The former host returns the promises to the hub, which regroups them | A market's page would name 64 former hosts, and each would get a frame with one decrement. |
| Receipts from the former host, and a window that follows only the queued retries | A control loop with two more hops of delay. It overshoots, and then leaves the hub idle. |
| Moving records with their creator | Every resolver and proxy names the record's shard. |

## Tests

`storms/moved_waiters.rs` has 9,600 waiters that move from 8 homes to 8 hosts.

| | Rounds | Frames to the hub | Commits |
|---|---|---|---|
| Unmoved | 257 | 455 | 602 |
| Moved, before | 270 | 1,296 | 1,396 |
| Moved | 253 | 557 | 637 |

That test fails on the old code, and so does the one for foreground traffic, with 102 queued notifications in its fourth round. The test with an unreachable host passes on both: it guards the new receipts.

## Result on real nodes

32 nodes on a quiet 32-core machine: `settlement --scale 0.6 --rate 10000 --duration 10 --settle 90 --seed 11 --hub-placement dedicated`, which has 120,000 waiters. The builds alternated, and the checker passed in each run.

| | `83cccd51` | With this change |
|---|---|---|
| Waiters resubscribed, s | 4.18; 4.09; 4.26 | 3.94; 3.88; 3.92 |
| Packets for each message, over the measured period | 2.23; 2.37; 2.24 | 2.02; 1.88; 1.95 |
| Trades' worst 1 s p99 in the upgrade, ms | 36; 31; 32 | 24; 33; 30 |

**The gain is 6% of the storm, and none is established for the trades.** The benchmark's accounts subscribe about 64 at a time, so a page should span fewer markets than in the harness.

On 80 machines, together with the new placement and choice of leaders, two storms after moves took 7.1 and 7.9 s. The busiest market's worker rose from 37 to 63%, and from 35 to 62%.
With all trades across markets, a storm took 10.4 s while moves went on, and 5.5 s with placement off. Each run has its hub on another machine.
**The rest of that difference is not explained.** Within one storm the hub served 24,000 and later 54,000 retries a second, with nearly the same CPU time and packets.

## Costs

- After moves, the hub aims at a queue of one burst of retries instead of 192. Its ordered timer can pull that many into the foreground.
- Reading ahead can take about 6 MB for one upgrade.
- A waiter that has moved twice has two subscriptions, and both return a receipt. The window is then up to twice as long as it counts.
- An unreachable new host keeps some slots of every former host, until each of those has had no receipt for 150 ms.

## The hub's own cost: no change

`perf` on the hub's worker, in `settlement --scale 0.25` on six local nodes, shows the flat profile of [the earlier attempts](delivery-cost.md). The guest has 19%, Linux 7%, the lookup of cached rows 4.6%, and no other function more than 2.3%.
We found no safe change worth more than 2%, and made none.

| On 80 machines, with `near` | |
|---|---|
| The hub's worker: has work; runs; waits for a core | 92%; 67%; 25% |
| Its CPU time for a delivery, with the packets and commits of its 2,500 ordinary calls a second | 17 µs |
| RocksDB on that machine, at low priority except for the thread that fills its memtable | 9% of one core |
| From the request to the switch | 0.9 s |

Compiling the hub's 421 KB of code takes 1.4 s of CPU time on the local machine. It already uses both cores of another node, and its largest function is 3.5% of the code. `vatwork upload` before the upgrade removes that wait.

**A compaction slows the hub despite its low priority.** In those four runs, one took 30 to 65% of a core for 1 to 3 s of the storm. Steal time mostly rose meanwhile, the worker ran for about 55% instead of 70%, and it served about 30% fewer retries.
Postponing compactions while background work saturates a worker should therefore save 5 to 12%. It was not built: it needs a bound on level 0, and only those machines can show its gain.

What else remains needs a different design: resolvers in packed rows, which would save about 11%, or compilation divided among nodes. [The profile-guided build](delivery-cost.md#profile-guided-optimization), which these runs did not use, gains 15 to 29%.
