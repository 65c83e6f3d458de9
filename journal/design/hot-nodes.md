# The two busiest nodes at ten times the load

## Problem

[At scale 10](headroom.md), the leaders of the hub and of the first Zipf account set the limit. A run on 80 machines is too expensive for
comparing options, and each one puts those shards on VMs of another speed.

## Method

Those two leaders ran on 2-core VMs of their own, with three replicas. One 8-core VM ran 74 other nodes with one replica each, on tmpfs. Another
ran four followers and twelve generator threads, not partitioned. There were 60,000 components, but the generator made only the single calls to the
two shards and the trades of the two busiest markets. Rates are those of the whole workload. **The checker did not run**, and builds had no link-time
optimisation, so these figures only compare options.

The build changed its settings every 4 s, by the wall clock. So options alternate within one deployment, and each has three or four windows of 3 s.

## Results

The account's node at 150,000 messages/s. Packets are IP packets per second, and idle time is out of 200%. Cells are ranges over the windows.

| Change, each by itself | Received | Sent | Idle, % | Single calls' p99, ms |
|---|---|---|---|---|
| None | 8,700 to 8,800 | 6,000 to 6,100 | 43 to 49 | 47 to 106 |
| [Client frames spaced by the round trip](client-coalescing.md) (kept) | 4,200 to 4,900 | 3,800 to 4,600 | 51 to 69 | 49 to 89 |
| A lazy frame waits a whole period for another to share (kept) | 8,500 to 8,700 | 5,500 to 5,700 | 45 to 49 | 61 to 266 |
| `TCP_QUICKACK` cleared before each read (`16cf023`) | 8,500 to 8,700 | 5,600 to 5,900 | 44 to 48 | 41 to 76 |

We expected most from the last, because Linux acknowledges at once on a connection that has been quiet. On 24 local nodes, the segments beyond the peers' own
packets were 2.2, 2.1 and 2.0 per message without it and 2.1, 2.2 and 1.9 with it. It was removed.

At 250,000 messages/s, on other VMs. Latencies are the p99 of each window, in ms.

| | Account's packets, in and out | Its idle time, % | Its single calls | Hub's idle time, % | Hub's callers |
|---|---|---|---|---|---|
| None | 11,800 and 7,300 | 23 to 27 | 109; 128; 136; 147 | 29 to 47 | 65; 138; 173; 343 |
| **All three**, as in the rows below | 6,000 and 5,300 | 54 to 64 | 31; 32; 50; 62 | 30 to 38 | 26; 37; 170; 176 |
| Pipeline depth 1 on every node | 6,100 and 5,500 | 55 to 73 | 26; 42; 49; 55 | 38 to 63 | 26; 26; 27; 105 |
| Also 20 ms between peers' frames, and 15 between spare appends | 5,500 and 5,000 | 56 to 69 | 39; 56; 66; 68 | 46 to 74 | 23; 70; 104; 167 |
| Also one client frame in a round trip | 4,800 and 4,300 | 60 to 79 | 35; 38; 47; 48 | 48 to 76 | 31; 35; 75; 76 |
| Only 1 ms between turns | 5,500 and 4,900 | 58 to 66 | 35; 47; 63; 81 | 34 to 52 | 37; 51; 56; 286 |
| Only no gateway thread, in a separate run | 6,500 and 6,100 | 68 to 73 | 21; 23; 37; 73 | 56 to 57 | 33; 33; 126; 342 |

None of the last five was kept.

- Depth 1 gave the hub 8 to 18 more points of idle time in three runs. Its p99 was no better in the other two, and the setting would also apply to every storm.
- Without the gateway thread, the account's median fell from 19 to 13 ms. But the hub's thread, which is the limit, then serves the clients too.
- A table cache of 16 MiB instead of 4, which holds more of the hub's members, saved that thread about 5%.

A busy VM stalled for 8 to 20 ms at a fixed phase of every 100 ms, which it counted as stolen time. That looks like its host's CPU quota, with the
host's work on its packets included. The account's stolen time fell from 25% to below 10% when its packets did.

## Through the upgrade

One run near `4557365` had all 30 million references and 4 million promises, on four such machines. Its ramp reached 312,500 messages/s
with a p99 of about 90 ms for single calls. The hub was then upgraded at 250,000.

| p50 / p99, ms | Hub's callers | Account's shard | Trades |
|---|---|---|---|
| The two steps at 250,000 | 19 / 37; 20 / 84 | 28 / 53; 29 / 72 | 66 / 127; 60 / 115 |
| The measured 381 s | 22 / 182 | 22 / 102 | 71 / 349 |

Waiters resubscribed in 147 s, and the clean-up ended after 363 s. Once in the clean-up, the hub's callers waited 1.6 s. No slow step was logged then, and the cause is not known.

## A trade's eight commits

Reasoned only. The commits are the contract, the registry, the contract, both locks, the contract, both debits, both credits and the contract.

| Option | Commits saved | Why not |
|---|---|---|
| Forward a message for a promise to its decider | 1 | It shortens a route, so the sender's order needs an embargo protocol. |
| Release a frame before its entry commits | Most | A deposed leader's frames would have to be revoked in other shards. |
| Place a component beside those that its start arguments name | 2 | Whatever shares one registry gathers in one shard, and components cannot move. |

A commit and its hop take about 6 ms on these VMs, so six would still take too long for a p99 of 50 ms.
