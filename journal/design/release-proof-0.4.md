# The proof of release 0.4 on separate machines

## Question

Does the final build meet its targets on 80 separate machines, against 0.3, and does it stay correct when a machine, a zone, the power or a whole site is lost?
One machine cannot say: 80 nodes at full rate need most of its 32 cores, and share one disk, one clock and a network without delay.
The same machines then ran 1,000 nodes, to see whether [cheaper handshakes](thousand-nodes.md) end their collapse.

## Method

Release 0.4 is `43ed1bef`, from `make build`, so without profile-guided optimization. Release 0.3 is `d5710650` with `scripts/backport-lifecycle-workload`, built with the same profile.
80 VMs of two cores ran one node each, in three failure domains, with default settings. Four VMs of four cores generated the load. Every run had a new cluster, and 0.3 ran first in each pair. **This page lists every run.**

**The machines were noisy.** In the measured periods, the median one lost 5 to 16% of its time to its host, a tenth lost over 21 to 46%, and a generator up to 58%. Their traffic passes through tunnels that use their own cores.
A p99 is the worst of any second, unless stated. A silent loss is a partition from all other machines, generators included. Runs marked † also had [the recorder](../../audit/profiling/README.md), which takes 1 to 2% of a core.

**The checker passed in every run on these machines that finished. The targets for the tail, CPU time, the storm and the highest rate were missed.** One run of [the switch](#the-switch-from-03) did not finish, and a local one failed.

## `settlement`, alternating

`--duration 20 --cross-market 0.1`, at 25,000 messages/s, with seeds 40101 to 40103. Release 0.4 had `--settle 120`, which ended before the moves did, with 90 to 93% of messages local. Only its trades append a stream event.

| | 0.3 | 0.4 | Ratio of the medians; target |
|---|---|---|---|
| **Trades' p99 in the hub's upgrade, ms** | 179; 313; 352 | 196; 1,320†; 423 | **1.35; ⅓, missed** |
| The same before it | 214; 228; 426 | 92; 310†; 169 | |
| Trades' median, ms | 53; 64; 73 | 13.6; 16.8†; 19.0 | 0.26 |
| A single call's median, on other nodes than the hub's | 7.8; 12.4; 10.6 | 9.2; 13.7†; 14.8 | A trade takes 1.48, 1.23 and 1.28 times as long; 1.3 |
| Bystanders' p99 in the upgrade, ms | 51; 209; 109 | 169; 1,588†; 492 | **2.3 to 10 times that before it; 1.5, missed** |
| The same before it | 37; 114; 125 | 74; 155†; 79 | |
| Waiters resubscribed, s | 7.2; 14.7; 12.9 | 14.1; 24.4†; 14.7 | **1.14; ½, missed** |
| CPU per message, µs | 1,157; 1,132; 1,148 | 653; 685†; 781 | **0.60; ½, missed** |
| Packets per message | 3.4; 3.2; 2.9 | 1.1; 1.0†; 1.1 | 0.34 |
| The slowest measured call, s | 0.56; 0.57; 0.58 | 2.6; 9.7†; 1.1 | |
| Refusals for overload, with the warm-up | 0; 0; 0 | 113,717; 166,008†; 103,958 | |

**The tail is worse than 0.3's.** The calls of 2.6 and 9.7 s came when contracts were terminated. While placement settled, the slowest calls took 5.9, 18.4 and 5.9 s. Those times include the generator's back-off after refusals;
in the second run, an accepted attempt took at most 4.6 s. We first blamed moves, but each run also had calls of 4 to 7 s in its first 10 s, before most moves. **The cause of the refusals is not known.** No run had placement off.

## `lifecycle`, alternating

`--ramp 3000 --step-duration 6 --rate 10000 --duration 10 --on-refusal drop`, with upgrades, and seeds 40111 to 40113. Latencies omit the dropped trades.

| | 0.3 | 0.4 |
|---|---|---|
| At 3,000/s: median, ms | 93; 87; 130 | 35†; 58; 70 |
| The p99 of that step | 457; 725; 654 | 166†; 208; 236 |
| At 10,000/s: goodput | 7,451; 8,582; 8,054 | 7,772†; 8,334; 7,973 |
| Median, ms | 205; 221; 277 | 100†; 146; 165 |
| p99 | 2,147; 1,313; 5,015 | 700†; 925; 867 |
| Dropped trades | 21,901; 10,513; 15,091 | 19,845†; 13,804; 18,628 |
| Missed deadlines | 172; 0; 1,634 | 0; 0; 0 |
| Timers' median lateness, ms | 524; 655; 721 | 26†; 35; 35 |
| CPU per trade, ms | 6.1; 5.5; 5.7 | 4.1†; 3.9; 4.2 |
| Packets per trade | 31; 23; 22 | 14†; 12; 12 |

The goodput is no higher than 0.3's. **10,000 trades/s within 100 ms is missed.** One ramp of 0.4, with seed 40114 and steps of 4 s, dropped refused trades too:

| Offered trades/s | 1,000 | 5,000 | 7,500 | 10,000 | 15,000 | 20,000 |
|---|---|---|---|---|---|---|
| Completed | 1,031 | 4,757 | 6,898 | 8,802 | 10,209 | 8,046 |
| Median; the step's p99, ms | 25; 58 | 68; 137 | 97; 906 | 118; 446 | 161; 846 | 120; 431 |

## Faults at peak

One `settlement` run at 25,000 messages/s, with seed 40121, had these faults in turn while components moved. The machines were chosen without regard to what they led. Even before the first fault a call took 4.9 s, so a fault's share of its stall is unknown.
No trade took over 2.2 s. **The target of 300 ms is not shown.**

| Fault | The slowest call that was due in the next 4 s |
|---|---|
| A machine is lost silently, for 32 s | 8.9 s |
| A second one, 2.5 s into the hub's upgrade, for 15 s | 0.8 s, and 7.2 s about 8 s later |
| A zone of 27 machines, for 26 s | 1.4 s, and 5.9 s about 6 s later |

**All 80 machines lost power** under `lifecycle` at 7,500 trades/s, with seed 40122, which dropped their unsynced writes. The nodes were started 2 to 5 s later. No trade completed for 3 s, and the slowest took 6.8 s.
14,907 trades missed their deadline and 54,445 were dropped. Every admitted trade was answered.

## The switch from 0.3

The generators were 0.3's. At the start of the measured period each machine stopped its node with SIGTERM, and at once started 0.4.

| Run | Result |
|---|---|
| `settlement`, seed 40131 | **Did not finish, so the checker did not run.** The load, the hub's upgrade and the terminations ended on 0.4, and 48 components moved. The audit then made no progress for over two minutes, while all shards were healthy and delivered nothing. The probable cause: [0.3 cannot inspect a moved component](../bugs/old-client-misses-move.md). A recount was stopped after 40 s. With `a14fe58f`, the same procedure had passed on six local nodes. This generator also passed twice on four local nodes of 0.4, where nothing moved. |
| `lifecycle` at 5,000/s, seed 40132 | Void: the switch came after the run. It passed on 0.3, with a median of 183 ms and a p99 of 10.9 s. |
| `lifecycle` at 3,000/s, seed 40133 | Passed. The slowest trade took 7.0 s, and 4,256 missed their deadline. |

Two local runs of 0.3's `settlement --scale 0.1 --rate 2500` on 16 nodes did not reproduce the first row, and nothing moved in them. The one on 0.4 throughout passed. **The one with the switch failed the checker twice:**
two trades without the cash were rejected, as they must be, but with a further cause, which says that an earlier delivery may have committed effects. The generator accepts only the one cause. G1 to G7 and the funds passed.
The changelog says so of every call that is pending during the upgrade to 0.4. The two calls were not traced.

## Streams, backup and the loss of the only site

`lifecycle --stream --accounts 2000 --rate 5000 --duration 10`, with seed 40142, once each. The backup ran on another machine. The first run had 31,495 refusals, so the pair shows only that a backup's cost is below the noise.

| | Trades: median; p99, ms | An event's lag: median; p99, ms | CPU per trade, ms | The backup's lag |
|---|---|---|---|---|
| Without a backup | 109; 2,650 | 99; 232 | 5.8 | |
| `backup --continuous` | 66; 156 | 60; 174 | 5.6 | 0.3 to 1.3 s |

With seed 40141, every node was killed after 12 s of that load, and its directory deleted. The backup's lag had been 0.7 to 2.7 s. A new cluster on the same machines restored 530,318 rows in 4.5 s.
`audit/audit/site_loss.py` found **0.5 s of commits lost, a first trade 9.0 s after the loss, and no violation.** Both targets are met, for 36 MiB of state and machines that were ready.

## Five replicas in three sites

Five more machines formed sites of two, two and one, 20 ms apart, with the first as the primary domain. The generator had no added delay. `lifecycle --rate 300 --accounts 1000`, with seed 40151, had a median of 127 ms, and no trade missed its deadline.

| Lost silently for 27 s | The slowest trade at the loss; at the return, s |
|---|---|
| The primary site | 1.04; 0.86 |
| The other site of two | 0.71; 0.66 |
| The site of one | 0.64; 0.87 |

One trade took 0.93 s without a fault. At the end one node of the primary site led all 11 groups, against six and five at the start.

## 1,000 nodes

The same 80 machines ran 12 or 13 nodes each, with each machine as a failure domain. They formed in about 13 s. `lifecycle --rate 1000 --warmup 10 --duration 20`, with upgrades and seed 40161, lost one machine silently after 11 s. No trade missed its deadline.

| | 80 nodes | 1,000 nodes | Ratio |
|---|---|---|---|
| CPU per trade, ms | 11.9 | 35.2 | **3.0; the target of 1.5 is missed** |
| Packets per trade | 25 | 72 | 2.9 |
| Median; p99; the slowest trade, ms | 26; 130; 174 | 35; 443; 865 | |

Just after the run, the 1,000 nodes took 13.9 cores and 70 GB without load. That is 14 of the 35 ms. [1,000 shards on 80 nodes](thousand-nodes.md) meet the target.

`settlement --scale 0.25 --rate 2500 --cross-market 0.1`, with seed 40162 and no fault, **finished and passed.** Trades had a median of 113 ms, and a p99 of 340 ms in the hub's upgrade and 314 before it. The slowest call took 2.0 s, and the storm 7.9.
A message took 12.2 ms of CPU time and 23 packets. Closing every contract took 31 s. The two runs that collapsed there had 96 cores instead of 160, and had lost a machine, so the cheaper handshakes may not be the reason.

## Not run

The loss of the hub's own leader, and any fault on 0.3; the loss of a machine or a zone under `lifecycle` on 80 nodes at peak; a power loss under `settlement`; `settlement` without trades across markets, or with 180 s of moves;
a second run of any fault, ramp or backup row; a restore with `--successor-of` or of a large state; that small `settlement` on 80 nodes; a run of over five minutes; and the optimized build.

## On one machine

The proof is not on one commit. Nodes' code has not changed since `43ed1bef`; the backup command, the benchmark's name log, tests and documents have.

| Check | Commit | Result |
|---|---|---|
| 42,600 new simulator seeds: 31,000 plain, 6,000 with streams and moves, 4,000 with automatic moves, 1,031 with a backup token and 582 with a partial data loss | `43ed1bef` | No wrong answer of the product. Eight failed: six were [defects of the simulator](simulation.md), and two remain. |
| The audit's groups `planted`, `safety` and `clients` with seed 417, which include [the independent check](promise-check-0.4.md) | `b035938a`, profile-guided | No violation in 294,193 operations and 471 faults. Its `combined-loss` was not seen to replace a shard; seed 12 did so on `c0605051`, without a violation. |
| The other stages of `.ci/full`: model checks, `make dist`, the binary switch and all reproductions | The same; the model checks `43ed1bef` | Passed, with one expected failure of latency passing. They ran separately, because `.ci/full` had stopped at [an overload test](../bugs/late-refusals-at-hot-account.md). It has never passed in one piece. |
| The tarball's `vatwork demo`, outside the checkout | The same | Passed. |
| `make demo` in a fresh clone, with the machine's packages installed | `56ff6e60` | Passed. |

Two seeds still fail, and neither has a test of its own:

- 128,977 drains its outbox about 10 s after the progress limit.
- In 109,740 with `--automatic-moves`, `cluster recover` refuses because more shards need a recovery than its preview showed. That refusal changes nothing, and the simulated operator does not ask again. Why the set grew was not traced.

A switch from 0.3 on 16 local nodes failed 0.3's checker: two rejections had a further cause, an unknown outcome. The changelog announces that for calls that are pending during the switch; these two were not traced.
The regressions [through HTTP](restate-comparison.md) have no test.
