# Ten times the state and the load

The goal is `settlement` at scale 10 and 250,000 messages/s with a p99 of 50 ms, on 80 two-core VMs. **It was missed**: [the last run](#scale-10-again) reached the rate, at three to four times that latency. The
generators were four 8-core VMs with three threads each. Earlier builds had no link-time optimisation, and read experimental settings from the
environment. Every figure is one run. The VMs' speeds differ up to twofold, and each run had its busiest shards on other VMs, so
small differences mean little. [Later changes](hot-nodes.md) were compared on fewer machines.

## What limits it

- **Packets.** The network tunnel took more CPU than the node's process, so the busiest accounts' machines were saturated with their process at 60 to 80% of one core.
  A median node sent 2,200 packets/s to its peers at 100,000 messages/s, and no more at 250,000: its batches grew instead.
- **Two components.** At 250,000/s the hub gets 25,000 messages/s and the first Zipf account's shard 15,000, against a median of 2,300. That account
  alone has 6% of the calls, so it sets the p99. The hub carried 25,000/s on one VM and 17,000 to 24,000 on others.
- **Trades.** They are 8% of the calls, and take eight commits in sequence. Their median is 48 ms at a tenth of the rate. So the p99 over
  all calls was above 50 ms at every rate, and the tables give each kind of call apart.

## Options

Scale 1 with 10,000 references, 8 s at 250,000 messages/s after a ramp. There was no upgrade and no final audit, and refused calls
were dropped, so these figures only compare options. Latencies are p50 / p99 in ms.

| Change | Completed/s | Packets, syncs per message | Hub callers | Bystanders | Trades |
|---|---|---|---|---|---|
| None | 234,000 | 0.77, 0.24 | 28 / 142 | 26 / 108 | 115 / 298 |
| Without [client coalescing](client-coalescing.md) | 229,000 | 0.76, 0.24 | 38 / 101 | 24 / 97 | 117 / 332 |
| Pipeline depth 1 | 237,000 | 0.63, 0.18 | 26 / 90 | 23 / 101 | 111 / 331 |
| At least 1 ms between turns | 218,000 | 0.69, 0.21 | 42 / 87 | 25 / 104 | 126 / 396 |
| `--partition-by-shard`, as in all rows below | 228,000 | 0.89, 0.29 | 13 / 76 | 13 / 75 | 85 / 244 |
| Depth 1, and the spare follower's appends 15 ms apart | 243,000 | 0.54, 0.14 | 18 / 73 | 14 / 82 | 91 / 289 |
| Up to 12 ms between frames to one peer, on every node | 239,000 | 0.73, 0.27 | 12 / 54 | 13 / 59 | 117 / 288 |
| Both, and 1 ms between turns | 247,000 | 0.45, 0.10 | 13 / 28 | 17 / 79 | 123 / 199 |

`--partition-by-shard` changes the generator, not the product. The calls are the same, but a node has about one client connection
instead of twelve. That it halves the medians shows what clients' packets cost.

The other options cost latency at low load, so a node applies them only while it sends more than 800 packets/s to peers outside
its groups, and spaces its frames only if it still sends 1,700 in all. The leader of a dedicated shard keeps its depth. The thresholds were
read from these runs, not tuned. Spacing the turns was dropped.

## Placement

Replica balancing ignored the cost of executing, so the busiest account's node also followed two other shards. It now counts. In the first
run below, one follower left that node, whose syncs fell from about 700 to 470 a second. Its latency did not measurably improve.

The same run showed a feedback loop. When that node fell behind, its shard's rate dropped, so the balancer twice sent it a
replica, with a 62 MB snapshot. The controller now uses a shard's highest sustained rate in each period instead of its last. That has a unit test, and was not rerun.

| Copysets, with the packet changes | Completed of 250,000/s | Packets, syncs per message | CPU µs per message | Bystanders' p50 / p99, ms |
|---|---|---|---|---|
| **Narrow**: 2 peers | 246,000 | 0.53, 0.16 | 161 | 14 / 58 |
| Wide: 6 peers (`9f8dcf0`) | 228,000 | 0.57, 0.18 | 175 | 15 / 49 |

The method is that of the options above, on 79 machines that also ran another cluster's audit. Wide copysets cost about 8% more for each message, and
their p99 omits nine times as many dropped calls. Their benefit after a failure was not measured.

## Scale 10

The runs used `cd8c6d4` with the packet changes above. That build precedes `3d4026c`, which stops load shedding from displacing
deliveries. Here, once a shard began to shed, its goodput fell to between a quarter and a half, and retries kept it there for up to a minute. Refusals count as latency.

| p99 in ms, in 10 s steps before the upgrade | 100,000/s | 125,000 | 150,000 | 175,000 | 200,000 | 225,000 |
|---|---|---|---|---|---|---|
| Run 1, partitioned: bystanders | 37 | 58 | 54 | 142 | 13,610 | 7,575 |
| Hub callers | 18 | 21 | 25 | 33 | 59 | 81 |
| Trades | 150 | 151 | 170 | 234 | 354 | 292 |

| The same, in descending order | 50,000/s | 75,000 | 100,000 | 125,000 | 150,000 |
|---|---|---|---|---|---|
| Run 3, not partitioned: bystanders | 20 | 28 | 85 | 77 | 5,567 |
| Hub callers | 35 | 79 | 781 | 1,618 | 14,568 |
| Trades | 89 | 122 | 264 | 154 | 357 |

| Through the upgrade | Run 1 | Run 3 |
|---|---|---|
| Messages/s | 150,000, partitioned | 60,000 |
| Checker | Passed | Passed |
| All calls, p50 / p99, ms | 13 / 17,580 | 10 / 187 |
| Bystanders, p50 / p99 / worst second | 12 / 22,598 / 75,370 | 8 / 30 / 91 |
| Hub callers | 16 / 181 / 6,789 | 33 / 1,597 / 8,600 |
| Worst second before the upgrade: bystanders, hub callers | 17,576; 94 | 9,568; 19,571 |
| Refusals, ramp included | 21 million | 11 million |
| Hub pause, ms | 4.1 | 9.1 |
| 2 million waiters resubscribed, s | 137 | 367 |
| 30 million entries cleaned, s | 325 | 797 |
| Largest node, MB | 273 | 244 |

Run 3 lost a machine before its ramp and used 79. Its hub was on a VM with much stolen time, which was stopped for the audit. In both runs, the bad
seconds before the upgrade were probably those of the ramp, which that figure then included by mistake.

Run 2 offered 250,000/s, partitioned, and **does not count**. It completed 236,000/s for 487 s. The hub delivered only 17,000/s and took
500 to 1,000 retries a second, so the storm would have lasted most of an hour. We terminated the hub to end the run, which the checker rightly reported as unrequested.

The hub's one thread sets the length of a run. Creating the components took 30 s, the promises 95 s and the references 330 s, against 4, 6 and
29 s at scale 1, and closing the contracts 217 s against 12. Three deployments were being set up on the machines at once. Profiles of these phases were flat.
Checking 86 million events took less than 95 s.

## Scale 10 again

`2b28250` has the shedding fix, [fewer packets at the busiest nodes](hot-nodes.md) and [profile-guided optimization](delivery-cost.md). It ran once, not partitioned, on 80 new VMs,
and passed the checker. This run does not separate those changes from each other or from the VMs. [The list of runs](performance-up-to-0.3.md#scale-10) has its figures.

- **The collapse is gone.** Each 5 s step up to 280,000 messages/s completed what it was offered, and the hub fell behind at 312,500. The run then held 224,000/s for 439 s, at
  170 µs, 0.51 packets and 0.20 syncs per message. 250,000/s was not tried through an upgrade, because the search chose 80% of the last rate that held.
- **No rate has a p99 of 50 ms over all calls.** The trades' median was already 52 ms at 80,000/s. Single calls kept within 50 ms up to 120,000/s.
- **The busiest account sets the bystanders' p99.** Its node served 13,400 messages/s with 73% of a core, and had a median of 15 to 30 ms against the typical node's 8.
  The balancer moved both of its follower replicas away, which did not lower that.
- **The hub's thread sets the storm.** Beside 22,000 calls/s it took 13,000 to 24,000 retries a second.
- **Some seconds were far worse.** Just after the ramp's overload, the worst p99 was 3.6 s for bystanders and 5.7 s for the hub's callers, probably from calls that had been refused.
  One second of the upgrade had 2.6 s for bystanders. No node logged a step of 0.3 s or more under load, and the generator's time series was not saved, so that is unexplained. Later, an idle
  node's VM stalled for 3.7 s. The worst second over all calls had a p99 of 11.9 s, and there were 1.2 million refusals.

The components took 18 s to create, the promises 50 s and the references 196 s. Closing the contracts took 98 s. Three minutes after that, the median node had 57 MB.

To reach the latency, a trade needs fewer commits in sequence, or a network whose round trip is well below these VMs' 2 to 4 ms. [The options](hot-nodes.md#a-trades-eight-commits) were not built.
