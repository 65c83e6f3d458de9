# What the safety changes of 0.2 cost

Record layouts, strict arguments, session quotas, spawn trees, connection budgets, the scrub and the log's end marker each claimed a cost of 1 to 4%.
Nobody had measured their sum.

## Instructions

Callgrind on the kernel's benchmarks, relative to `b6abed9`, before and after `a0fd666`: calls 1.057 and 1.027, the retry storm 1.051 and 1.019, spawns 1.58 and 1.38.

## Three nodes on one idle 32-core machine

Plain builds, in alternation with `b6abed9`. Each cell has three runs, and the checker passed in all. `settlement` is at scale 1 with a dedicated hub, and `call` has 8,192 calls in flight.

| | `b6abed9` | `15fbec2` | `b6abed9` again | `7d7a235` |
|---|---|---|---|---|
| Bystanders' worst p99 in the hub upgrade, ms | 14; 14; 16 | **27; 24; 33** | 15; 16; 21 | **50; 22; 51** |
| Trades' | 68; 61; 87 | **78; 111; 118** | 65; 70; 76 | **103; 126; 175** |
| Storm, s | 6.4; 6.5; 7.3 | 5.3; 6.3; 7.0 | 7.1; 6.8; 6.5 | 7.6; 6.7; 5.9 |
| Hub pause, ms | 2.3; 0.8; 0.8 | 2.7; 1.4; 1.9 | 1.4; 1.4; 1.3 | 1.8; 1.8; 3.5 |
| Largest node, MB | 387; 345; 349 | 394; 369; 391 | 357; 371; 345 | 389; 370; 390 |
| `call`, thousands a second | 297; 338; 323 | 233; 299; 248 | 259; 280; 311 | 276; 323; 275 |
| `call` at 25,000/s, p99 in ms | 3.1; 3.0; 3.2 | 3.1; 3.3; 3.5 | | |
| Keyed HTTP calls, thousands a second | 36; 41; 38 | 39; 39; 38 | | |

Throughput recovered with `a0fd666`. **The worst second of the hub upgrade did not: it is worse in all six pairs.**

At scale 0.5, the difference was within the noise: 18, 17 and 15 ms, against 13, 25 and one outlier of 658. Turning off the scrub and the end marker
changed nothing there (17, 16 and 16), so that experiment was too small to test them.

At scale 1, on a machine whose host was busy, the figure was 23, 50 and 33 ms without the scrub, and 41 and 48 without the marker. That clears neither, because the same runs'
quiet seconds varied as much. In one local run with a threshold of 12 ms, the worst second coincided with log syncs of 20 to 60 ms on all three nodes, and with no slow step of a thread;
a compiler was using the same disk. **The cause is not known.** The next step is to log slow syncs in alternating runs on an idle machine.

## The ablation on an idle machine

`03f9dcb` with one part turned off at a time, in three alternating rounds with slow steps logged. The machine's host was busy during the first round.

| | Bystanders' worst p99, ms | Trades' | Storm, s |
|---|---|---|---|
| `b6abed9` | 63; 18; 19 | 236; 90; 70 | 8.4; 7.0; 4.9 |
| `03f9dcb` | 32; 22; 29 | 144; 104; 99 | 7.6; 6.3; 5.9 |
| Without the scrub | 29; 93; 33 | 131; 228; 106 | 8.0; 6.2; 5.8 |
| Without the log's end marker | 239; 16; 21 | 304; 89; 107 | 9.3; 5.5; 6.1 |
| Without the compaction pacer | 21; 17; 18 | 109; 72; 78 | 5.3; 6.5; 5.8 |

The scrub, our first suspect, is cleared. The marker is not, but its runs overlap the default's. Only the pacer's removal was better in every round, although version 1 has the pacer too, so it is not
the regression's cause. A plausible reason for the gain is that reads search more files of level 0 while a compaction sleeps; we did not check that. Its gain on two cores was never shown
([upgrade tail latency](upgrade-tail-latency.md)), so it is deleted.

In most runs of every build, the slowest steps spent 10 to 50 ms of CPU time on their *inputs*, outside any slice's budget. That is the [scheduler's](scheduler.md) job.

## Real power loss

Five two-core machines ran 0.1 under `call` at 2,000/s, lost power together, and started as 0.2 (`faaaec4`, a development build). Four more losses of all machines, two of one machine and
a partition followed. All 300,287 calls were answered, the checker and `recount` passed, no node reported damage, and the longest wait was 1.8 s.
