# What a hop between shards waits for

## Problem

With a tenth of `settlement`'s trades across markets, those trades set the p99: about 50 ms, against a limit of 27. And `lifecycle` misses 10,000 trades/s at a p99 of 100 ms.
Five mechanisms trade latency for CPU time: frame batching, relays, the pipeline depth, sync pacing and the lazy third replica. The question was which of them a hop waits for, and whether a small change gains anything.
**None was found.** One needless read was removed.

## Method

Three runs on 80 two-core VMs were [recorded](../../audit/profiling/README.md), one each. `near` and `lifecycle` ran `90c21a59`, and automatic placement ran `56fb9844`. The `settlement` columns cover the 16 s before the hub's upgrade.
Each machine's interval of 0.2 s is weighted by its messages between shards. A mechanism counts as active in an interval in which the recorded load exceeds its threshold. No metric has the interval of frames.

| | `near` | Automatic placement | `lifecycle`, 8,000 trades/s |
|---|---|---|---|
| An entry waits for its proposal; for its commit, mean ms | 0.47; 2.5 | 0.54; 2.8 | 2.6; 4.0 |
| Their sum: median; 90%; 99% of the intervals | 2.9; 3.9; 5.9 | 3.1; 4.9; 8.4 | 6.5; 11; 14 |
| That sum with a steal time below 5%; 5 to 15%; more | 2.9; 3.9; 6.2 | 3.2; 4.4; 5.7 | 6.8; 6.7; 7.9 |
| Messages whose leader paces its syncs | 3% | 5% | 65% |
| Whose leader has one entry in flight | 0 | 1% | 50% |
| Whose leader batches the appends to its third replica | 67% | 85% | All |
| Log records about relays | 0 | 0 | 112 |
| Trades: median; p99 of the whole run, ms | 8.1; 51 | 6.2; 47 | 73; 233 |

## `settlement`: eight commits, each near its limit

A commit needs 2.3 ms: a round trip and a sync. A trade across shards has eight in sequence, seven hops of 0.93 ms, and the client's round trip.
With the mean waits above, that is 32 to 35 ms. The p99 of all trades is about the 90th percentile of those that cross, and eight entries at the 90th percentile of the intervals give 40 to 48 ms.
So the waits for entries explain most of the p99, and little is left for frames.

| Suspect | Verdict |
|---|---|
| Sync pacing, one entry in flight | Almost never active. |
| Frame batching, relays | A busy market sends under 60 messages a second to other shards. No node logged anything about a relay. |
| The lazy third replica | Active, but the mean commit is within 0.5 ms of its limit. [Without it](where-the-time-goes.md#what-each-change-gains), the p99 was 36 ms instead of 40, which is within the noise, for 23% more of the machines' CPU time. |
| Room in the pipeline | At most 0.5 ms an entry, or 4 ms a trade, and that includes running the batch. [A deeper pipeline](adaptive-batching.md#measurements) gained nothing under load in simulation. |
| Slower machines | The rest. A trade alternates between two leaders, so a slow one delays about half of its commits. |

**What stands in the way is the number of sequential commits.** Removing every wait for a proposal would give about 43 ms. Only a protocol that overlaps commits, or a trade with fewer hops, can approach 25.

## `lifecycle`: the hubs' machines

The eight hubs started 720 to 1,430 trades a second each. These are the ranges of their machines:

| | |
|---|---|
| The worker has work; runs; waits for a core, % of the time | 69 to 90; 43 to 58; 25 to 38 |
| The event loop runs; waits for a core | 20 to 24; 25 to 30 |
| The machine is busy, % of both cores | 64 to 73 |
| The worker's CPU time for a trade of its hub, µs | 370 to 610 |
| An entry waits for its proposal; for its commit, ms | 3.6 to 5.2; 3.9 to 6.0 |

The worker's time includes the two shards that it follows, and the accounts and contracts in its own.
A trade passes its hub three times, at 9.4 ms each, and other shards four times, at about 5. With the network that is 56 of the median's 73 ms, against a limit of 24.
The other 17 ms are not attributed: the interval of frames, the hop through a relay, and the wait of an input for a thread that has no core.
At 3,000 trades/s, the same run had a median of 31 ms and a p99 of 75.

Most of the records about relays followed three of the four changes of leader, by 0.2 s: the former leader no longer answers frames. About a third have no such cause, and were not explained.

`perf` sampled a hub's worker on one machine, in `bench lifecycle --nodes 6 --shards 6 --hubs 1 --accounts 1000 --rate 1500`. It ran for 425 µs a trade, and the other five for 220 to 290, so the hub itself costs about 170.

| Part, inclusive | The hub's worker, % | All six, % |
|---|---|---|
| Deliveries, with their syscalls and commits | 29 | 26 |
| Replication, mostly applying write sets | 10 | 13 |
| The sweeper | 7 | 6 |
| Reads that miss the cache, within the above | 8 | 7 |
| Of those, the search for an existing name of a new import | 4 | 3 |
| Scans for sweeps and timers, with their ordered index of buffered rows | 9 | 8 |

| Change | Gain | Verdict |
|---|---|---|
| A spawn keeps the cached absence of its pin, which unpinning had removed again | One read of a contract's 45; 0.7% of the workers' samples | **Built.** The test of an exit's reads now allows 44. |
| No search for names in a component's first `start` | 0.7% | Not built. It adds a condition to every import. |
| No search for the names in a spawn's result | 2% of a hub's worker | Wrong: the contract may have sent them to the hub already. |
| No scans for a component that has never left the cache | Up to 8%, on the contracts' shards | Not built. It needs a second record of each component's rows, and a hub gains little. |

**What stands in the way:** a hub's worker waits for a core more than half as long as it runs, because its event loop and the network's tunnel need the same two.
Its own profile is flat, as [before](cost-of-a-trade.md#one-hub). All the changes above together would take less than a tenth from it, and the median is three times its limit.
