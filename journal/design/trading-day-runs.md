# Release 0.4 against 0.3, on 80 nodes of one machine

**A `lifecycle` trade at 1,000 a second on 80 nodes has about a ninth of 0.3's median and half its CPU time, and a silent leader costs 150 ms instead of 800. With default placement, the tail
of the hub upgrade has not improved.** It falls only with `--placement near`. 10,000 trades/s within 100 ms were not reached.

## Method

`scripts/measure-targets BINARY SEED SCENARIO...` has the commands. Each comparison used a fresh, otherwise idle VM with 32 AMD EPYC cores, one disk and 128 GiB.
Nodes and the generator ran on CPUs 0 to 30, with default settings and release builds. The two commits alternated, three runs each, with a new seed for each pair.
Release 0.3 is `d5710650`, with `scripts/backport-lifecycle-workload` applied. A cell lists every run in order. A p99 is the worst of any 1 s window.

The host has other tenants. A run marked \* was **disturbed by the host**: the VM's CPUs waited for the host's for more than 50 s during that run's scenarios together. The others waited at most 20 s.

These are not the 80 machines of the targets. The nodes share cores and a disk, and have no network delay. `settlement` runs at scale 0.5, which has 100,000 waiters, for 12 s.
`lifecycle` runs for 10 s, and from 3,000 trades/s it uses more than half of the cores.

## Targets

A ratio is that of the medians of three runs, unless it is given for each run. Release 0.3 has no `near`, so those ratios compare with its default placement. Nothing here ran on separate machines.

| Figure and target | Verdict | Result, and what limits it |
|---|---|---|
| Trades' p99 in the hub upgrade: ¼ of 0.3's, and 25 ms | **Missed**; met with `near` | 1.02; with `near` 0.04, at 12 to 19 ms. A spread trade meets the delays of eight sequential commits. All 80 nodes also [load each new module on the same cores](quiet-upgrades.md#what-limits-it-now); these runs do not separate the two. |
| Trades' median: 1.3 times a single call's | **Missed**; met with `near` | 7.2 times; with `near` 1.2. The runs lasted 12 s, not 180, but traffic changes no component's shard. |
| That p99 with `--cross-market 0.1`: ⅓ | Met with `near` | 0.16. Default placement was not measured. |
| Every class of call in an upgrade: 1.5 times its p99 without | **Missed** | Run by run, trades 3.5 to 4.3 times, and single calls 6 to 10. With `near`, 1.2 to 4.4. |
| CPU per message: ½ | **Missed** | 0.93; with `near` 0.61. Packets and syncs per message did not fall, and [an entry costs about 700 µs](cost-of-a-trade.md). A `lifecycle` trade has 0.51 at 1,000/s, and 0.85 at 3,000/s. |
| Waiters resubscribed: ½ | **Missed** | 1.14, so slower; with `near` 0.88. These are 100,000 waiters. [Compilation and the hub's thread](quiet-upgrades.md#what-limits-it-now) set the time. |
| `lifecycle`: 10,000 trades/s at a p99 of 100 ms | **Missed** | 80 nodes hold that p99 at 1,000/s, have 132 ms at 3,000/s, and settle 7,525 of 10,000. 20 nodes settle 9,739, at a p99 of 170 to 3,568 ms. At 10,000/s both use over 22 of the 31 cores. The 3,568 ms are unexplained. |
| Its packets per trade, 80 shards against 3: 2 times | **Missed** | 3.2 times; 5.4 for 0.3, across the two comparisons. At the same rate, each of 80 shards has fewer trades to share a commit. |
| Its CPU per trade at 1,000 shards | Not measured | |
| After 20 million exits: within 1.2 times | Not measured | [After 2.9 million](long-lifecycle-run.md), CPU time was 1.08 times a new cluster's. |
| One hub: 10,000 trades/s | **Missed**, and not measured here | [3,256 on a busy machine](cost-of-a-trade.md#one-hub), before the last changes. The hub's thread has a flat profile. |
| An unrelated shard is unavailable: within 1.2 times | Met in two of three runs | Goodput 1.00. Run by run, the median 0.97, 1.18 and 1.03 times, and the p99 2.34\*, 1.18 and 0.96. The delays of proofs and timers were not recorded. |
| A leader is lost silently: 300 ms | Met for `chain` on 9 nodes | 153 ms, or 0.18. Not measured here at peak or with the hub upgrade. [On 3 busy nodes](failover-time.md), trades took up to 336 ms, and up to 673 ms after a false suspicion: both **missed**. |
| Overload at 3 times the capacity: goodput of 90%, and deadlines met | Not measured here | [On 3 nodes](entry-points.md#on-real-nodes), two of four shapes met both. One had 43 missed deadlines and one 80%, before the last change. |
| Moving a component | Not measured | Release 0.4 cannot move one. |
| Loss of the only site | Not measured | Release 0.4 still loses everything since the last backup. |
| `call`, `chain` and `hub` peaks: not slower | Met within the noise | 0.94, 1.08 and 1.14. Each pair of ranges overlaps. |
| `chain`: 50 times Restate | Not measured | [Earlier rounds](restate-comparison.md) had 15 to 20 times, and the peak has hardly changed. |

## Release 0.3 against `f7c30441`

Seeds 8301 to 8303. The CPUs waited 142, 20 and 3 s in the runs of 0.3, and 84, 8 and 6 s in the others. The checker passed in all, and no `lifecycle` trade missed its deadline.

| `settlement` | 0.3 | `f7c30441` | The same, `--placement near` |
|---|---|---|---|
| Trades' p99 in the hub upgrade, ms | 406\*; 293; 258 | 492\*; 298; 226 | 12.4\*; 19.2; 12.8 |
| The same without an upgrade | 108\*; 105; 108 | 114\*; 86; 54 | 10.3\*; 5.6; 5.9 |
| Trades' median, ms | 84\*; 56; 59 | 80\*; 45; 44 | 3.3\*; 3.4; 3.5 |
| A single call's median, ms | 12.5\*; 7.9; 8.1 | 11.7\*; 6.3; 6.2 | 2.7\*; 2.8; 2.9 |
| Bystanders' p99 in the upgrade, ms | 126\*; 145; 49 | 185\*; 123; 95 | 12.5\*; 20.9; 13.1 |
| The same without an upgrade | 24\*; 19; 20 | 27\*; 18; 12 | 9.5\*; 4.8; 5.7 |
| Hub callers' p99 in the upgrade, ms | 127\*; 135; 48 | 191\*; 97; 73 | 14.5\*; 16.9; 14.4 |
| The same without an upgrade | 16\*; 19; 22 | 19\*; 16; 11 | 9.6\*; 4.7; 6.7 |
| Waiters resubscribed, s | 5.1\*; 3.8; 3.9 | 5.0\*; 4.4; 4.4 | 3.4\*; 3.4; 3.7 |
| CPU per message, µs | 1,596\*; 1,552; 1,563 | 1,412\*; 1,457; 1,447 | 949\*; 960; 1,000 |
| Packets per message | 3.5\*; 3.9; 3.9 | 3.7\*; 4.2; 4.3 | 2.1\*; 2.0; 2.0 |
| Syncs per message | 1.3\*; 1.6; 1.6 | 1.3\*; 1.8; 1.8 | 1.4\*; 1.4; 1.3 |

| `lifecycle`, trades/s | Goodput per second | Median, ms | p99, ms | CPU per trade, ms | Packets | Syncs |
|---|---|---|---|---|---|---|
| 1,000, 0.3 | 963\*; 967; 980 | 78\*; 78; 64 | 300\*; 416; 812 | 21.4\*; 20.9; 20.4 | 79\*; 77; 79 | 18\*; 18; 20 |
| 1,000, `f7c30441` | 965\*; 967; 980 | 8.2\*; 9.4; 8.0 | 26\*; 27; 56 | 11.1\*; 10.6; 10.7 | 34\*; 31; 32 | 15\*; 13; 14 |
| 3,000, 0.3 | 2,859\*; 2,888; 2,885 | 248\*; 165; 140 | 487\*; 530; 366 | 7.8\*; 8.4; 8.6 | 40\*; 47; 51 | 3.9\*; 6.2; 6.9 |
| 3,000, `f7c30441` | 2,923\*; 2,932; 2,920 | 34\*; 36; 35 | 126\*; 138; 132 | 7.0\*; 7.1; 7.1 | 24\*; 23; 24 | 6.8\*; 6.3; 6.3 |
| 10,000, `f7c30441` | 6,908\*; 7,946; 7,525 | 656\*; 477; 459 | 13,741\*; 12,299; 12,724 | 3.3\*; 3.0; 3.1 | 10.6\*; 9.9; 9.8 | 2.3\*; 1.9; 2.0 |

## Release 0.3 against `076f6734`

Its only change to the nodes is the deletion of one case of admission. Seeds 8401 to 8403. The CPUs waited 7, 189 and 9 s in the runs of 0.3, and 55, 4 and 10 s in the others.
The checker passed in all, and no `lifecycle` trade missed its deadline.

| | 0.3 | `076f6734` |
|---|---|---|
| `call` peak on 3 nodes, thousands/s | 202; 228\*; 249 | 207\*; 215; 277 |
| `chain` | 75; 94\*; 89 | 107\*; 96; 75 |
| `hub` | 100; 99\*; 115 | 124\*; 98; 114 |
| `failover`: the slowest call, ms | 3,634; 858\*; 786 | 153\*; 152; 153 |
| Time to serve after the first pause, s | 0.86; 0.86\*; 0.79 | 0.15\*; 0.15; 0.15 |
| After the second | 3.63; 0.79\*; 0.76 | 0.14\*; 0.15; 0.14 |
| After the kill | 0.38; 0.08\*; 0.06 | 0.06\*; 0.05; 0.05 |

The next table's runs add `--cross-market 0.1` to the script's arguments.

| `settlement --cross-market 0.1` | 0.3 | `076f6734`, `--placement near` |
|---|---|---|
| Trades' p99 in the hub upgrade, ms | 228; 419\*; 312 | 53\*; 50; 50 |
| The same without an upgrade | 103; 189\*; 89 | 18\*; 13; 14 |
| Trades' median, ms | 50; 126\*; 53 | 4.4\*; 3.4; 4.0 |
| A single call's median, ms | 7.0; 20.6\*; 7.3 | 3.5\*; 2.7; 3.2 |
| Bystanders' p99 in the upgrade, ms | 86; 142\*; 160 | 24\*; 19; 16 |
| The same without an upgrade | 18; 45\*; 18 | 6.5\*; 4.3; 4.7 |
| Waiters resubscribed, s | 3.9; 6.2\*; 4.0 | 3.7\*; 3.3; 3.2 |
| CPU per message, µs | 1,585; 1,458\*; 1,557 | 988\*; 951; 1,000 |

| `lifecycle`: trades/s, nodes | Goodput per second | Median, ms | p99, ms | CPU per trade, ms | Packets | Syncs |
|---|---|---|---|---|---|---|
| 1,000, 3, release 0.3 | 970; 1,012\*; 977 | 12.8; 13.5\*; 12.0 | 37; 51\*; 36 | 4.4; 4.0\*; 4.4 | 14.6; 13.0\*; 15.4 | 7.2; 6.6\*; 7.6 |
| 1,000, 3 | 970\*; 1,012; 977 | 7.7\*; 7.8; 7.5 | 28\*; 30; 29 | 3.7\*; 3.2; 3.9 | 10.2\*; 9.2; 10.8 | 5.4\*; 4.9; 5.7 |
| 1,000, 80 | 970\*; 1,012; 977 | 8.5\*; 8.9; 7.5 | 25\*; 33; 38 | 10.5\*; 9.5; 10.2 | 33\*; 30; 33 | 14\*; 13; 14 |
| The same, `lose-shard` | 973\*; 1,011; 978 | 8.2\*; 10.4; 7.7 | 59\*; 39; 36 | 10.3\*; 10.7; 10.2 | 33\*; 32; 32 | 14\*; 13; 14 |
| 10,000, 20 | 9,739\*; 9,529; 9,760 | 70\*; 79; 81 | 170\*; 3,568; 373 | 2.3\*; 2.3; 2.3 | 5.3\*; 5.6; 5.4 | 0.8\*; 1.0; 0.9 |

## Earlier commits

`17170f8b` precedes the work on speed. Seeds 8101 to 8103. The disturbed runs waited 465 to 525 s. Figures in brackets were recorded only for the undisturbed runs, or once.

| | 0.3 | `17170f8b` |
|---|---|---|
| `settlement`: trades' median, ms | 201\*; 189\*; 53 | 223\*; 56; 52 |
| Their p99 in the upgrade, ms | 1,121\*; 672\*; 242 | 789\*; 340; 421 |
| Bystanders' p99 in the upgrade, ms (18 to 19 without) | (72) | (140; 165) |
| Waiters resubscribed, s | 7.8\*; 7.6\*; 3.1 | 7.8\*; 3.7; 5.1 |
| CPU per message, µs | 1,417\*; 1,449\*; 1,517 | 1,439\*; 1,561; 1,532 |
| Packets; syncs per message | (3.96; 1.67) | (3.99; 1.7) |
| `lifecycle` at 1,000/s: median, ms | 156\*; 82\*; 58 | 90\*; 66; 43 |
| p99, ms | 357\*; 498\*; 665 | 898\*; 702; 743 |
| CPU per trade, ms | 19.6\*; 19.4\*; 20.6 | 18.5\*; 17.9; 19.1 |
| Packets per trade | 68\*; 74\*; 82 | 56\*; 59; 65 |
| Syncs per trade | 12\*; 17\*; 23 | 16\*; 19; 25 |
| At 3,000/s: median, ms | 439\*; 485\*; 137 | 324\*; 93; 83 |
| p99, ms | 863\*; 11,887\*; 352 | 5,004\*; 186; 153 |
| CPU per trade, ms | 7.3\*; 7.3\*; 8.5 | 7.2\*; 8.4; 8.4 |
| Packets per trade | 29\*; 25\*; 52 | 23\*; 36; 36 |

`3b40e746` adds [the shared event loop](event-loop-sharing.md), [sync pacing](sync-pacing.md), [payers](payers.md), [rejection receipts](rejection-receipts.md) and
[module retention](module-retention.md). The last column turns on [batched appends to the third replica](spare-voters.md), which are off by default. Seeds 8201 to 8203, undisturbed.

| | `17170f8b` | `3b40e746` | The same, `--spare-append-delay-ms 40` |
|---|---|---|---|
| `settlement`: trades' median, ms | 62; 63; 58 | 43; 49; 43 | 33; 45; 28 |
| Their p99 in the upgrade, ms | 313; 301; 476 | 329; 343; 250 | 372; 307; 289 |
| The same without an upgrade | 100; 72; 119 | 51; 72; 96 | 43; 81; 34 |
| A single call's median, ms | 8.8; 8.9; 8.4 | 6.0; 6.8; 6.1 | 4.5; 6.2; 3.9 |
| Bystanders' p99 in the upgrade, ms | 92; 73; 113 | 95; 193; 105 | 133; 114; 134 |
| The same without an upgrade | 21; 14; 24 | 10; 18; 18 | 9; 16; 6 |
| Waiters resubscribed, s | 5.0; 4.7; 4.0 | 4.1; 4.6; 4.1 | 4.0; 4.4; 4.2 |
| CPU per message, µs | 1,651; 1,647; 1,651 | 1,455; 1,441; 1,408 | 1,315; 1,356; 1,261 |
| Packets per message | 4.0; 3.9; 4.0 | 4.2; 4.1; 4.3 | 3.1; 3.0; 3.1 |
| Syncs per message | 1.6; 1.6; 1.6 | 1.9; 1.7; 1.8 | 1.7; 1.6; 1.8 |
| `lifecycle` at 1,000/s: median, ms | 77; 64; 59 | 28; 44; 30 | 25; 31; 24 |
| p99, ms | 931; 727; 736 | 81; 119; 74 | 75; 114; 83 |
| CPU per trade, ms | 19.4; 18.4; 19.4 | 15.6; 15.5; 15.3 | 14.3; 13.6; 13.4 |
| Packets per trade | 59; 59; 61 | 57; 53; 56 | 42; 40; 41 |
| Syncs per trade | 18; 19; 21 | 25; 20; 25 | 20; 19; 21 |
| `call` peak on 3 nodes, thousands/s | 254; 226; 288 | 283; 240; 283 | 224; 258; 207 |
