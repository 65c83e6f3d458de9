# Where the time goes on 80 machines

## Question

Release 0.4 had run only with all nodes on one machine, where they share cores and a disk and have no network delay. On 80 separate two-core machines, at full size:
how far are a trade, the hub's upgrade and the highest `lifecycle` rate from what the hardware allows, and are the machines busy, waiting for each other, or held up by a few of them?
A smaller cluster cannot answer that, because the number of messages that share a log entry, and the chance that some machine is stalled, both depend on the number of shards.

## Method

80 VMs with two AMD EPYC cores ran one node each, and four with four cores generated the load. The build is `7ad17d7e` with two more counters, in the plain release profile, with default settings.
`settlement` ran at scale 1: 25,000 messages/s and 200,000 waiters. `lifecycle` had 8 hubs, which were upgraded throughout. Each column is one run on a new cluster, and the checker passed in each.
[The harness](../../audit/profiling/README.md) sampled every machine five times a second. The shares of CPU time are from `perf` on all machines, in separate runs, classified by nearly the rules of `classify_stacks.py`.

These VMs are slower than bare machines. Their traffic passes through tunnels that use their own cores, their data disk is a loop device, and their hosts have other tenants.

| Measured on the idle machines | Median machine | 90% | Last |
|---|---|---|---|
| Round trip: median; p99, ms | 1.85; 5.7 | 3.1; 14 | 3.6; 24 |
| Sync: median; p99, ms | 0.48; 1.7 | 0.76; 8.1 | 2.3; 16 |
| The machine's CPU time for a round trip, both ends; for a sync, µs | 610; 240 | 1,430; 490 | 2,210; 1,510 |

**The limits.** A commit is a round trip and a sync: 2.3 ms. A request adds the client's round trip, and half of one between shards. A trade within a shard is one commit, and a spread one eight. A `lifecycle` trade is three if its contract is beside its hub, and seven otherwise, as nearly all are under load.
An entry needs a round trip and two syncs, which is 1,090 µs of CPU time, and a call half a round trip on its node. That gives the least CPU time at the measured number of entries, without any computing or frames.
The storm needs its compilation, and 2.4 µs in the hub's sandbox for each waiter.

## The table

| | `settlement` | With `--placement near` | `lifecycle`, 10,000 trades/s |
|---|---|---|---|
| **A trade: median; slowest 1%, ms** | 41; 125 | 6.4; 30 | 97; 292 |
| The median's limit | 27 | 4.2 | 24 |
| A single call: median; slowest 1%; limit | 5.7; 25; 4.2 | 5.6; 24; 4.2 | |
| **Trades' worst 1 s p99: in the upgrade; before it** | 159; 136 | 36; 30 | 453 |
| **Waiters resubscribed; limit, s** | 10.2; 2.0 | 12.2; 1.4 | |
| CPU time of a message or trade: the node's; the machines'; their limit, µs | 1,020; 2,340; 1,080 | 610; 1,420; 620 | 4,320; 8,830; 2,800 |
| Its log entries; packets; syncs | 0.82; 3.7; 2.0 | 0.40; 1.5; 1.1 | 2.3; 18; 5.4 |
| *Phases: when 50%, 90% and all of the machines had finished, s* | | | |
| Forming the cluster | 1.2; 1.3; 1.4 | 1.3; 1.4; 2.5 | 1.2; 1.3; 1.4 |
| Loading the hub's new module, on its three nodes | all in 1.6 | all in 1.0 | |
| Handling the rejections, from the request | 10.0; 10.1; 10.2 | 11.8; 12.0; 12.0 | |
| Clean-up, on the hub's nodes only | all in 13.8 | all in 16.1 | |
| Upgrading 300 members | 5.1; 5.4; 5.6 | 2.6; 3.0; 3.1 | |
| *Machines under steady load: 50%; 90%; last* | | | |
| Busy, % of both cores | 36; 45; 57 | 17; 40; 65 | 55; 71; 78 |
| Taken by the host, % | 3; 27; 49 | 1; 12; 51 | 3; 13; 49 |
| The worker has work, % of the time | 18; 24; 35 | 5; 20; 55 | 43; 90; 94 |
| The log is syncing, % of the time | 41; 65; 75 | 20; 45; 70 | 48; 55; 72 |
| An entry waits for its proposal, ms | 0.5; 0.9; 1.4 | 0.5; 0.9; 1.0 | 1.0; 3.2; 4.6 |
| It then waits for its commit, ms | 2.8; 4.7; 8.2 | 2.5; 4.4; 7.1 | 3.8; 6.5; 11.1 |
| *Shares of the busy time, %* | | with `--cross-market 0.1` | |
| Computing in the node | | 24 | 37 |
| Sending and receiving: sockets; tunnel | | 4; 30 | 4; 28 |
| Disk | | 23 | 16 |
| Wake-ups, interrupts and the recorder | | 20 | 15 |

With `--cross-market 0.1`, `near` had a median of 6.1 ms, 45 ms in the upgrade, and a storm of 7.3 s. One second before its upgrade had 151 ms.

`lifecycle`, pushed until it breaks, in two runs of seed 9101 with steps of 4 to 8 s:

| Offered trades/s | 1,000 | 3,000 | 5,000 | 7,500 | 10,000 | 15,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|---|---|---|
| Completed | 995 | 2,999 | 4,927 | 7,395 | 9,948 | 13,829 | 15,954 | 16,352 |
| Median; p99, ms | 18; 59 | 37; 108 | 49; 215 | 69; 169 | 97; 292 | 152; refusals | 242; refusals | refusals |

No admitted trade missed its deadline. With seed 9102, whose skew sends more to one hub, 10,000 offered gave 8,779: that hub started 2,150 a second, on a machine that lost 22% to its host.

## What it shows

**`settlement` mostly waits, and for the network.** Half of the machines are two thirds idle. A single call's 5.7 ms are the client's round trip (1.9), room in the pipeline (0.5) and the commit (2.8). Medians are within 1.5 times the limit.

**Its tail is slower machines.** About six of the 80 lose over 30% of their time to their hosts, in stalls too short for [the starvation share](starved-leaders.md). Together they lead several percent of the calls, so they set the p99. The loss persists:

| Steal time in one second, % | 0 to 5 | 10 to 15 | 20 to 25 | 30 to 35 | Over 45 |
|---|---|---|---|---|---|
| Seconds of a leader | 1,545 | 95 | 60 | 55 | 52 |
| Their median wait for an entry, ms | 2.9 | 3.7 | 4.6 | 6.1 | 9.1 |
| Median steal time in the next 5 s, % | 1 | 10 | 21 | 29 | 48 |

**The storm has no tail: every machine waits for the hub.** Its worker has work for 93% of the time, but runs for 55%, because the tunnel, the disk and RocksDB need the same two cores.
Of that machine's busy time, the node computes for 38% and RocksDB for 23%. Its steady 2,500 calls/s already take 57 to 65% of the machine. The storm is 5 to 9 times its limit.

**CPU time is packets and syncs.** Computing is a quarter of it. The third replica causes half of the replication packets and a third of the syncs. With `--spare-append-delay-ms 40`, `near` used
500 µs in the node and 1,070 on the machines, with a median of 6.5 ms, a p99 of 24 and a storm of 7.5 s.

**`lifecycle`'s last machines have more work.** The eight busiest are the hubs'. Each handles over 4,000 peer packets and 1,250 trades a second, and its worker has work for over 90% of the time, and runs for about 55%.
A trade passes its hub three times, and an entry there takes 6 to 14 ms instead of 5.

## What each change gains

The next questions were which changes lower that latency, each by itself. Only 80 machines give a hub its real number of peers. The variants were switches in one build, on the same machines, with a new cluster for
each run, and the checker passed in all. A hub's machine differs from run to run, so only differences of about twofold in a p99 mean anything.

| `settlement --placement near --cross-market 0.1`, one run each | Trades: median; p99, ms | Single calls | Worst p99: in the upgrade; before | Storm, s | CPU of the node; the machines, µs |
|---|---|---|---|---|---|
| Before | 7.0; 64 | 5.9; 35 | 72; 81 | 10.9 | 727; 1,450 |
| **[Steal time moves leaderships](starved-leaders.md#steal-time-in-short-stalls)** | 6.1; 36 | 5.2; 17 | 43; 37 | 15.8 | 662; 1,430 |
| **Also [batched appends](spare-voters.md#on-busy-machines)** | 6.3; 40 | 5.3; 19 | 63; 36 | 7.1 | 629; 1,160 |
| Also one entry in flight on every machine | 8.0; 50 | 7.2; 22 | 52; 49 | 6.9 | 616; 1,090 |

| `lifecycle` at 10,000 trades/s for 8 s; every run | Median, ms | Worst 1 s p99, ms | CPU per trade, ms | Packets |
|---|---|---|---|---|
| Before | 97 | 310 | 4.4 | 17.4 |
| Steal time | 87 | 290 | 4.1 | 17.1 |
| Also batched appends, as in all further rows | 83 | 2,695 | 3.9 | 14.9 |
| No hub is a relay | 80; 75 | 314; 274 | 4.0; 3.9 | 14.9; 15.2 |
| That, with a budget for frames of 4% instead of 10% | 140 | 361 | 3.7 | 10.1 |
| A budget of 30% | 92 | 456 | 3.8 | 12.4 |
| The event loop stays on the worker's thread | 83 | 13,612 | 4.0 | 14.1 |
| No sync pacing | 99 | 524 | 3.9 | 14.6 |
| One entry in flight | 83 | 230 | 3.7 | 12.6 |
| That, and no hub is a relay; with relays from one round trip; with a budget of 20% | 76; 78; 80 | 186; 223; 3,707 | 3.6; 3.7; 3.6 | 12.8; 13.2; 11.6 |
| *Other machines and another seed, alternating* | | | | |
| Steal time and batched appends | 80; 73; 76 | 527; 310; 928 | 4.0; 3.8; 3.9 | 15.3; 15.3; 15.4 |
| **No hub is a relay, and one entry in flight from 60% busy** | 54; 64; 69 | 211; 176; 239 | 3.7; 3.8; 3.7 | 13.8; 14.0; 13.5 |
| The same from 40% | 61; 66; 81 | 146; 240; 567 | 3.6; 3.6; 3.7 | 13.0; 12.5; 12.6 |

A p99 of seconds is a hub that refused trades, which the generator then repeats. One entry in flight halves a hub's entries, and lets more frames share each packet. It costs a lightly loaded shard 1.7 ms, so it starts at 60%.
The gain of the rule for relays is likely but not proven: hubs were often the relays that timed out.

**The peaks.** On a quiet 32-core machine, `7ad17d7e` alternated with `b3dc0657`, which also has moves and counters for each method. In thousands of messages/s, `call` had 208; 217; 212 against 195; 197; 215, `chain` 93; 92; 81 against 68; 70; 91,
and `hub` 108; 103; 89 against 97; 104; 86. The leader's thread alone took 10.5; 10.3; 9.7 against 15.4; 11.3; 13.8 µs for a call, **which was not attributed**. We suspected the batched appends for `chain`. These medians of 9 to 11
alternating runs, each workload on a saturated 8-core machine, do not confirm that:

| Thousands of messages/s | `7ad17d7e` | `b3dc0657` without batched appends | With them | And one entry in flight |
|---|---|---|---|---|
| `call` | 195 | 201 | 197 | 202 |
| `chain`, on two machines | 50; 39 | 43; 40 | 44; 42 | 47; 42 |
| `hub` | 100 | 94 | 97 | 96 |

## What failed

| Attempt | Result |
|---|---|
| Huge pages for the heap, because a lightly loaded node's caches are cold at each wake-up | Two clusters at once on the same cores: 507; 526 µs a call against 507; 546, and 100 MB more. |
| Relays only beyond 1,000 round trips, meant as no relays | Nodes still built trees, presumably because a round trip of zero passes any multiple. So a hub without relays was not measured. |
| Blaming a handover for a second with a p99 of 203 ms | That shard was empty. Nine connections of one generator had retransmitted at once, so its network had stalled. |

## The table with automatic placement

The question was whether automatic placement gives default placement the figures of `near`. Each column is one run, on its own machines, after 150 to 180 s of moves. The first has the policy of `e302ee5c`, with steal time and batched appends.
The second is `4fba16bb` with the change of `6bac4922`, on 79 noisier machines, because one failed to start. [The manual](../../docs/performance.md) has the runs of 0.3 beside them. The limits are those measured above.

| | No trades across markets | 10% |
|---|---|---|
| Components' messages that stay in their shard | 86% after 50 s, 99% after 90 s | 81% after 70 s, 94% after 130 s |
| **A trade: median; slowest 1%; limit, ms** | 6.3; 42; 4.2 | 8.2; 83; 4.2 |
| A single call: median; slowest 1% | 5.6; 28 | 7.0; 42 |
| **Trades' worst 1 s p99: in the upgrade; before it** | 217; 20 | 88; 96 |
| **Waiters resubscribed; limit, s** | 8.4; 1.5 | 10.4; 1.6 |
| CPU time of a message before the upgrade: the node's; the machines'; their limit, µs | 430; 1,060; 620 | 470; 1,200; 590 |
| *Phases: 50%; 90%; last, s* | | |
| Handling the rejections | 8.1; 8.2; 8.3 | 9.9; 10.2; 10.6 |
| Upgrading 300 members | 3.0; 3.2; 3.2 | 3.8; 4.0; 4.1 |
| *Machines under steady load: 50%; 90%; last* | | |
| Busy, % of both cores | 13; 36; 53 | 15; 37; 52 |
| Taken by the host, % | 1; 13; 18 | 3; 30; 45 |
| The worker has work, % of the time | 3; 17; 35 | 4; 21; 34 |
| The log is syncing, % of the time | 13; 35; 48 | 17; 36; 43 |
| An entry waits for its proposal; for its commit, ms, at the median and the last | 0.4; 2.9 and 0.9; 4.3 | 0.4; 3.4 and 3.6; 7.7 |

The 217 ms are [one stall of a generator's network](#what-failed). The storm's other seconds had a p99 of 19 to 32 ms over all calls. `perf` was not run again.

Other runs of the first build, all of which passed the checker:

| Run | Result |
|---|---|
| 10% across markets | A median of 7.0 ms, 267 ms in the upgrade, and a storm of 21 s |
| 100%, with one node stopped for good during the moves | A median of 36 ms, and 128 ms in the upgrade. Components still moved about 35 times a second. |
| `lifecycle` at 1,000/s, without and with moves | Medians of 19 and 16 ms; worst p99s of 117 and 173 |
| The same at 10,000/s | 73 and 79 ms; 1,653 and 275. Almost nothing moved. |

**Not measured:** a machine's loss during the upgrade, `lifecycle` on 0.3, and three alternations of any `settlement` row. One run of the later build without trades across markets had 99.8% of its messages local when the harness's timeout ended it.

## What stands in the way

| Figure | Distance | What limits it |
|---|---|---|
| A trade's median | 1.5 to 2 times the limit | Two round trips of these VMs, and 0.4 ms of waiting for the pipeline. |
| CPU time | 1.7 to 2 times | Nearly every call still has an entry of its own. |
| The storm | 5 to 6 times | The hub's worker has work for over 90% of the time and runs for 62 to 65%, at 25,000 to 29,000 deliveries a second. Every other machine waits for it. Its profile is flat. |
| `lifecycle`'s p99 | 2 times the target | Each hub's worker spends about 400 µs on a trade, and shares two cores with its packets. One hub starts 2,150 a second at most. On the noisiest machines, 15,000 offered gave a goodput of 9,416. |
| Terminating ten contracts after moves | The slowest call took 1.9, 2.0 and 2.8 s, against at most 0.25 with `near` | The markets' workers are saturated although they deliver little. The last two runs already had the grouped probes of `ea6ec305`. [A burst of flushes, and then refusals and back-off](../bugs/termination-after-moves.md). |
| A move's pause | A median of 77 and 88 ms, and a p99 of 260 and 524, against a target of 50 | Not profiled. On one idle machine, a small component pauses for 3 to 7 ms. |

## The table at release 0.4

These are the two recorded runs of [the release's proof](release-proof-0.4.md), at `43ed1bef`, on noisier machines. The limits were not measured again, and `perf` was not run. This `settlement` run was the worst of three.

| | `settlement`, 10% across markets, after 120 s of moves | `lifecycle`, 10,000 trades/s offered |
|---|---|---|
| **A trade: median; slowest 1%, ms** | 17; 795 | 100; 484 |
| **Trades' worst 1 s p99: in the upgrade; before it** | 1,320; 310 | 700 |
| **Waiters resubscribed, s** | 24.4 | |
| CPU time of the nodes for a message or trade, µs; its packets; syncs | 685; 1.0; 0.6 | 4,080; 14; 3.4 |
| *Phases: 50%; 90%; last, s* | | |
| Handling the rejections | 6.6; 15.1; 24.6 | |
| Upgrading 300 members | 3.3; 3.6; 4.4 | |
| *Machines under steady load: 50%; 90%; last* | | |
| Busy, % of both cores | 15; 39; 66 | 46; 65; 75 |
| Taken by the host, % | 4; 29; 44 | 7; 30; 50 |
| The worker has work, % of the time | 6; 24; 76 | 28; 79; 94 |
| The log is syncing, % of the time | 19; 39; 52 | 30; 39; 52 |
| An entry waits for its proposal, ms | 0.6; 2.7; 11 | 1.7; 5.3; 20 |
| It then waits for its commit, ms | 3.8; 6.1; 14 | 4.5; 8.1; 29 |

**This storm had a tail.** The hub had finished its clean-up after 11 s, but some machines handled rejections for 24. Over half of the machines delivered nothing, while the busiest worker had work for 99% of the storm,
on a machine that had lost 42% to its host just before. Presumably placement had gathered a busy market there.

## The figures of `4fba16bb` with the change of `6bac4922`, as the manual had them

### Settlement

25,000 messages/s, while a hub with 200,000 open promises is upgraded. Automatic placement had 100 to 180 s first. With 10% and 100%, the rows ran in turn on the same machines.

| Trades across markets | Build | Trades' median, ms | Their p99 in the upgrade; before | CPU per message, µs | Waiters resubscribed, s |
|---|---|---|---|---|---|
| None | 0.3 | 67 and 59 | 308; 248 and 281; 177 | 1,090 and 1,073 | 10.0 and 11.7 |
| | Automatic placement, an earlier build on other machines | 6.3 | 217; 20 | 593 | 8.4 |
| 10% | 0.3 | 71 | 247; 245 | 1,073 | 9.5 |
| | Placement off | 49 | 124; 301 | 885 | 11.3 |
| | Automatic placement | 8.2 | 88; 96 | 634 | 10.4 |
| 100% | 0.3 | 61 | 395; 266 | 1,137 | 9.5 |
| | Automatic placement | 33 | 237; 98 | 869 | 16.1 |

With up to 10% across markets, the median is within the target of 1.3 times a single call's. The targets of a quarter of 0.3's p99, half its CPU time and half its storm are **missed**.
A move paused its component for a median of 77 to 88 ms. **Terminating ten contracts then delayed some calls by 2 to 3 s.**

### A contract for each trade

| `lifecycle`, 10,000 trades/s offered | Settled per second | Median, ms | p99, ms |
|---|---|---|---|
| Skew 0.71, a slightly earlier build | 9,804; 9,806; 9,807 | 54; 64; 69 | 211; 176; 239 |
| Three seeds, on machines with more steal time | 9,227; 7,681; 8,553 | 161; 172; 122 | Hubs refused trades |

Of the trades, 2% are never confirmed. No admitted trade missed its deadline. The target of a p99 of 100 ms is **missed**: the hubs' machines are saturated.

### Peaks

Three nodes of `231792e9` on one machine carry 206 to 227 thousand messages/s of `call`, 75 to 91 of `chain` and 77 to 117 of `hub`.
[Earlier runs](trading-day-runs.md#release-03-against-076f6734) have 0.3's peaks, and failovers in 153 ms.
