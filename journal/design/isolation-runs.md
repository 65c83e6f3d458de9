# The isolation mechanisms on 80 machines

The [scheduler](scheduler.md), [flows](flows.md), [admission](admission.md), [shared values](shared-values.md), [batching and relays](fan-in.md) and the [retry window](storm-batching.md) were built at the
same time, and measured in simulation or on a crowded machine. These are their first runs together. *Old* is `b6abed9` with the new workloads, and *new* is `0d872c7`, both plain builds, in alternation on
80 two-core machines with the hub on the same one. Latencies are the worst 1-second p99 in ms, and times run from the upgrade request. The checker passed in every run that has figures.

## What improved, and what did not

| `settlement`, dedicated hub | Old | New |
|---|---|---|
| Bystanders | 24; 21; 18 | 15; 19; 17 |
| Callers of the hub | 31; 53; 27 | 36; 36; 39 |
| Trades | 85; 146; 76 | 68; 75; 80 |
| 200,000 waiters resubscribed, s | 5.8; 6.4; 4.4 | **6.3; 6.8; 6.8** |
| Clean-up, s | 22; 23; 21 | 9.8; 10.1; 9.4 |
| Hub pause, ms | 2.9; 3.5; 2.1 | 4.6; 5.3; 4.1 |

The [longer tail](cost-of-safety.md) that bystanders had on one machine does not show here. With the hub in an ordinary shard, in one run each, the bystanders on its node had 31 ms before and 39 now,
its callers 37 and 45, trades 76 and 103, and the storm took 6.4 and 8.2 s. So that case is no better.

| `fan-in --rate 10000 --waiters 200000`: 5,000 hub calls/s | Old | New |
|---|---|---|
| Callers of the hub | 8,591; 22,591; 9,586 | 92; 185; 1,078 |
| Bystanders in its shard | 69; 245; 52 | 28; 38; 51 |
| The same before the upgrade | 15; 49; 46 | 18; 25; 25 |
| Refusals | 40,642; 238,039; 60,163 | 0; 0; 856 |
| Storm, s | 8.8; 23.1; 9.8 | 6.4; 11.8; 14.3 |

At 7,000 hub calls/s, an earlier build on other machines gave the hub's callers 2.6 s and refused 10,000 calls. We did not find out how much of that is the quarter of a saturated thread that background work gets.

`noisy-neighbor` at 25,000 calls/s, one run. No bystander was refused, the quiet figure was 44 ms, and the largest node had 236 MB. The old figures are from [other machines](traffic-shapes.md).

| Offence | Bystanders, old | New | Duration in s, old | New |
|---|---|---|---|---|
| `shared-rejection` | 6,193 | **96** | 20.3 | 22.0 |
| `local-waiters` | 113 | **116** | 15.9 | 10.7 |
| `batch` | 6,560 | 40 | 11.2 | 5.6 |
| `write-blobs` | 1,833 | 73 | 4.9 | 4.1 |
| `shared-result` | | 65 | 131 | 0.6 |
| `large-results` | 17,593 | 84 | 19.1 | 34.3 |
| `looping-start` | 76 | 36 | 0.4 | 0.05 |
| `rewriting-start` | 48 | 34 | 1.6 | 0.2 |

The two in bold exceed twice the quiet figure. In the failing upgrades, the old version's own callers waited up to 192 ms. We left out `send-blobs`, `amplifier` and `termination`: on an earlier build the first had not ended after 65 s, against 27 s before.

## Why the storm is still slow

During the storm the hub's thread runs 70% of the time, and its machine is 20 to 30% idle of 200. By profile, guest code is about a quarter of the thread's user time, lookups in the row cache 7%, and no other function above 3%.
So there is nothing to tune, and halving needs fewer rows or guest entries for each waiter.

| One run each, on a second set of machines | Storm, s | Hub's callers: median; worst p99 | Bystanders |
|---|---|---|---|
| Turns of 1.5 ms foreground and 0.5 ms background (kept) | 8.5 | 10.5; 60 | 31 |
| 1.5 ms and 1.5 ms | 8.7 | 16.6; 69 | 27 |
| 3 ms and 3 ms, and no turn for outputs | 6.6 | 19.3; 58 | 26 |

Longer turns shortened the storm of `fan-in` too, from 11.7 to 8.4 s, but took the median of the hub's neighbors from 13 to 33 ms. Latency comes first, so the turn stays.

Waiters in a single shard recover at only 6,000 to 9,000 a second. By arithmetic, the channel's window holds 512 rejections, for a round trip of two commits and their delivery. It is that small because a foreground
frame makes the receiver apply every deferred page at once. Storing a received page as one row, and expanding it in a task, would remove both limits. It is not built.

## A million entries are not the hub's limit

We suspected row misses. In `vatwork-shard-bench`, a call costs the leader 7 to 9 µs on a counter (`hub`), and 16 to 22 µs on the hub of `fan-in` (`large-hub`). RocksDB is a quarter of the latter, mostly the
memtable's skip list, and the rest is flat. On the small machines it is 10 of the thread's 71 points. Even free reads would not turn 55 µs into the 25 that 30,000 calls/s need, so we built no cache for them.

## What it costs

Peak throughput on an idle 32-core machine with three nodes, in thousands of messages/s, in alternation. The new build is `ee60cf4`.

| | `b6abed9` | New | New, without the turn for outputs |
|---|---|---|---|
| `call` | 372; 334; 346 | **255; 233; 221** | 247; 228; 268 |
| `chain` | 176; 105; 143 | **111; 73; 98** | 106; 90; 53 |
| `hub` | 150; 127; 154 | 126; 134; 140 | 123; 136; 117 |

On a busier machine, `0d872c7` gave 330, 240 and 337 for `call` against 380, 400 and 281, and 145, 115 and 115 for `chain` against 177, 167 and 158. The turn for outputs is cleared, and a turn of 3 ms
did not help. A message took more packets in most runs, so entries are smaller, and the profile has no new function above 1.5%. **The cause is not established.** A first profile showed 11% in `memmove`; that was an artefact of the report's filter.

The flow-control code was meant to shrink. Without tests, its files in the kernel, the host and the Rust client grew from about 4,000 lines to 8,200, and `Kernel` still has 32 crate-visible fields.

## Simulator seeds that fail

Of 0..6000, at `5bb2bd1`:

- **2775** interrupts a restore 16 times in 19 s, and its driver then panics on the documented limit of 8 cuts for a token. It should retry.
- **3521** has a credit of 1,000 bytes, and is still delivering on the overdraft when the 180 s timeout ends. With a longer timeout, tried only to rule out a deadlock, it completes.
