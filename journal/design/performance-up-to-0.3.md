# Performance of releases 0.1 to 0.3

Every figure is from default settings (TLS, three replicas, quorum fsync, sandboxed Wasm) and from a run that passed
the checker. [Benchmarks](../../docs/benchmarks.md) gives the method. A cell lists every run, separated by semicolons: a single
number is a single run. The figures are from release 0.1, except in [Isolation](#isolation) and [Cost of the fixes in 0.3](#cost-of-the-fixes-in-03). *Baseline* is [the first whole version](baseline.md).

The *optimized* build is the one in the release tarball, from `make optimized`. Its compiler profile comes from short runs of these same
workloads. Other figures are from the *plain* build of `make build` and `cargo install`, which takes about a quarter more CPU time.

| Hardware | |
|---|---|
| Small machines | AMD EPYC VMs of 2 cores and 8 GB on shared hosts, with separate generators. Their network tunnels use the same cores, and an idle round trip takes 2 to 4 ms. Their speed varies up to twofold. |
| One machine | An otherwise idle 32-core AMD EPYC VM that runs three nodes and the generator. |

## Targets

On 80 small machines unless stated. The hub upgrade, its memory and scale 10 use the optimized build. The sections below give the runs.

| Figure | Target | Measured | Met |
|---|---|---|---|
| Worst 1 s p99 in the hub upgrade, bystanders | ≤ 25 ms | 21 to 22 ms | Yes |
| The same, against no upgrade | ≤ 2× | 1.0 to 1.1× | Yes |
| The same, callers of the hub | ≤ 50 ms | 28 to 35 ms | Yes |
| Hub pause | ≤ 10 ms at any size | 2 to 3 ms | Yes, except one run on 12 machines |
| 200,000 waiters resubscribed | ≤ 5 s | 3.2 to 4.1 s | Yes |
| 3M entries cleaned | ≤ 60 s | 19 to 20 s | Yes |
| A leader's machine lost at peak | Serving in 1.5 s, normal p99 in 10 s | Both in 0.9 s, in [one run](headline-runs.md) of `2d8c3eb`; 1.5 to 2.1 s on 9 nearly saturated machines | Yes on 80, **not on 9** |
| Memory per node | ≤ 256 MB | Up to 159 MB | Yes |
| One component, 3 machines | ≥ 50,000 messages/s | 50,000 at a p99 of 16 to 29 ms; 71,000 to 76,000 at saturation | Yes |
| Calls/s against Restate, one machine | ≥ 10× | `call` 31×, `chain` 17×; by HTTP 11× or more | Yes |
| Their p99 against Restate's | ≤ 1/4 | 1/29 or less; by HTTP 1/5 or less | Yes |
| Idle node | ≤ 40 MB, ≤ 1% of a core | 34 to 37 MB when new, and about 57 MB after a run; 0.5% | **Only when new** |
| Scale 10 | 250,000 messages/s at p99 ≤ 50 ms | 224,000 at 154 ms through the upgrade | **No** |
| 1,000 machines of 1 core | Within 1.5× of the cost on 80 | Idle 1.0 to 1.1×; CPU per message 0.7×, at a far higher latency | Yes, for the median node |

## The hub upgrade

`settlement` at scale 1 and 25,000 messages/s, on a new cluster. Latencies are the worst 1-second p99. Times run from the upgrade
request, so they include uploading and compiling the module. Each waiter gets one rejection and sends one retry.

```sh
vatwork bench settlement --config client.toml --hub-placement dedicated --duration 30 --threads 1 --generators 4 --listen 0.0.0.0:7500 --report plot.svg
vatwork bench settlement --scale 1 --hub-placement dedicated   # one machine, alternating with the baseline
```

| 80 small machines, `5ebd915` | Optimized | `--hub-references durable` | A follower of the hub lost | Plain build |
|---|---|---|---|---|
| Bystanders, ms | 21.7; 21.3; 21.5 | 21.6 | 23.5 | 43.9 |
| The same before the upgrade | 21.4; 21.0; 19.5 | 24.1 | 22.4 | 22.8 |
| Callers of the hub, ms | 28.2; 34.6; 29.6 | 40.8 | 45.1 | 44.0 |
| Hub pause, ms | 1.6; 3.0; 2.6 | 1.5 | 2.0 | 3.0 |
| Waiters resubscribed, s | 3.2; 4.1; 3.7 | 4.3 | 4.4 | 5.7 |
| Entries cleaned, s | 19.2; 20.3; 19.7 | | 20.6 | 21.9 |
| Largest node, MB | 158; 159; 158 | 156 | 147 | 163 |

The margins are smaller than the differences between VMs. One node of 80 has over 1% of the bystanders, so a single VM that is short of CPU time
can set their figure. [The journal](headline-runs.md) has the runs of earlier builds, on these VMs and on slower ones. The plot shows the second run. Its worst figures include the wave of 300 upgrades that follows the clean-up.

![Latency through the hub upgrade on 80 machines](hub-upgrade.svg)

| One machine, plain build | `5f8825f` | Baseline | `5f8825f`, 80 nodes |
|---|---|---|---|
| Bystanders, ms | 34.4; 15.8; 26.5 | 177; 232; 130 | 29.1 |
| The same before the upgrade | 10.6; 13.3; 11.2 | 19.2; 24.8; 25.8 | 23.3 |
| Callers of the hub, ms | 29.9; 14.3; 36.7 | 475; 217; 178 | 40.1 |
| Hub pause, ms | 1.6; 1.9; 1.7 | 1.2; 1.4; 2.1 | 2.2 |
| Waiters resubscribed, s | 5.5; 6.5; 5.2 | 11.9; 12.7; 12.9 | 5.5 |
| Entries cleaned, s | 21.5; 22.4; 21.1 | 27.8; 28.7; 29.0 | 21.7 |
| Largest node, MB | 335; 334; 342 | 546; 530; 526 | 152 |

By the medians, the baseline's figure is 6.7 times as high for bystanders, 7.3 times for the hub's callers and 2.3 times for resubscription.

- [The hub's one thread](delivery-cost.md) limits the storm. With durable resolvers there is no storm.
- Compilation takes up to 1 s on small machines. After an earlier `vatwork upload`, the whole upgrade took 0.15; 0.18 s on 12 of them.
- At `9dce4b1` on one machine at 2,500 messages/s, the pause was 1.4; 1.4; 1.4 ms with 3,000 entries and 2.3; 1.3; 1.4 ms with 300,000.
  Two runs of an earlier build with 3,000 entries on 12 small machines paused for 9.7 and 18.9 ms, of which the switch took 0.9 and 1.4.
- During an upgrade to a 7 MB module, other components' worst p99 was 24 ms on 12 small machines.
- In [16 minutes of overload and upgrades](repeated-runs.md) on one machine, three nodes peaked at 231, 247 and 291 MiB. The last, which
  compiled the modules, was still growing. They then idled at 93 to 110 MiB.

## Isolation

Plain builds of 0.1 and 0.2 (`0d872c7`) in alternation on 80 small machines. Latencies are the worst 1-second p99. [The journal](isolation-runs.md) has each offence and the profiles.

| | 0.1 | 0.2 |
|---|---|---|
| `settlement --hub-placement dedicated`: bystanders, ms | 24; 21; 18 | 15; 19; 17 |
| Callers of the hub, ms | 31; 53; 27 | 36; 36; 39 |
| Trades, ms | 85; 146; 76 | 68; 75; 80 |
| Waiters resubscribed, s | 5.8; 6.4; 4.4 | 6.3; 6.8; 6.8 |
| Entries cleaned, s | 22; 23; 21 | 10; 10; 9 |
| `fan-in --rate 10000 --waiters 200000`: callers of the hub, ms | 8,591; 22,591; 9,586 | 92; 185; 1,078 |
| Bystanders in its shard, ms | 69; 245; 52 | 28; 38; 51 |

Beside 8 of the 11 offences of `noisy-neighbor`, bystanders had 34 to 116 ms in one run, against 44 without an offender, and none was refused.
On one machine, the peak throughput of `call` and `chain` is up to a third below that of 0.1.

## Cost of the fixes in 0.3

Plain builds in alternation on one machine. Latencies are the worst 1-second p99.

```sh
vatwork bench call --concurrency 3072 --duration 5 --seed 1   # likewise chain and hub
vatwork bench settlement --hub-placement dedicated --seed 1
```

| | 0.2 (`c0f0042`) | 0.3 (`4b7ea68`) |
|---|---|---|
| `call`, thousands of messages/s | 224; 222; 273 | 232; 225; 204 |
| `chain` | 77; 73; 109 | 87; 91; 100 |
| `hub` | 122; 99; 124 | 110; 112; 103 |
| `settlement`: bystanders, ms | 19; 22; 28 | 22; 18; 52 |
| Callers of the hub, ms | 16; 20; 28 | 22; 14; 41 |
| Trades, ms | 92; 118; 122 | 102; 82; 249 |
| Entries cleaned, s | 7.4; 7.6; 6.9 | 6.1; 7.3; 6.9 |
| CPU per message, µs | 482; 482; 486 | 488; 473; 486 |

By the medians, peak throughput is equal for `call`, 10% lower for `hub` and 19% higher for `chain`, and these latencies are within 13%. The ranges overlap in every row.
One run's latencies were up to twice those of 0.2's worst, for an unknown reason. Three runs of `b2f812e` had 15% less throughput than 0.2 for `call` and 20% less for `hub`,
and three each of `9ffa241` and `834f90b` had median latencies 1.2 to 1.8 times those of 0.2.
[The changes of 0.3](changes-of-0.3.md) give each fix's cost in availability and storage.

## One component, and overload

Three small machines, near `3d4026c`, without link-time optimisation.

| `vatwork bench hub --config client.toml` | Messages/s |
|---|---|
| `--rate 50000` | 50,107; 50,027; 50,034, with a p99 of 29; 16; 20 ms |
| Arguments of 16 KiB, 64 KiB and 1 MB, `--connections 8` | 4,863, 1,546 and 118, which is the network's limit |

*Peak* uses `--concurrency 3072`. *Overloaded* offers about three times that, with `--on-refusal drop --warmup 4 --duration 5`.

| Thousands of messages/s | Peak | Overloaded | Accepted calls' p99, ms |
|---|---|---|---|
| `call` | 112; 99; 86 | 135; 109; 108 | 197; 172; 154 |
| `chain` | 42; 20; 31 | 45; 21; 38 | 526; 1,748; 329 |
| `settlement --scale 0.05` | 48 | 52 | 310 |
| `hub` | 71; 76; 72 | 56; 55; 68 | 157; 144; 203 |
| `chain` by HTTP | 27.5 | 18.8 | 868 |

Near `e0adbff`, [`hub` lost about 10% of its peak](load-shedding.md) at twice that rate, and the loss of `chain` by HTTP did not recur.

## Against Restate

Commit `5f8825f`, the baseline and Restate 1.7.12 ran in turn on one machine. Each had three nodes and its generator
on the same 16 cores, uniform keys and fsync. Restate used its Rust SDK, six partitions, no journal retention, two
copies of its log and no TLS. The runs lasted a few seconds, too short for either system's compactions to reach a steady state.
The ratios above are those of the worst round, against Restate's better client count. The median gRPC peaks are 2.4, 2.0 and 3.4 times the baseline's.

```sh
taskset -c 16-31 vatwork bench call --distribution uniform --duration 4 --warmup 1 --interface grpc --concurrency 3072
```

| Calls/s, 3,072 clients | `call` | `chain` | `hub` |
|---|---|---|---|
| gRPC | 261,766; 246,575; 285,655 | 29,185; 35,085; 43,115 | 141,344; 127,969; 143,086 |
| HTTP | 122,977; 122,801; 123,583 | 32,385; 41,442; 36,582 | 83,991; 115,003; 112,666 |
| HTTP with idempotency keys | 99,002; 93,781; 91,500 | 29,655; 32,352; 38,718 | 62,564; 62,788; 71,921 |
| Baseline, gRPC | 114,774; 103,991; 109,056 | 18,485; 17,393; 17,878 | 40,788; 41,947; 44,221 |
| Restate | 7,074; 7,917; 6,441 | 1,687; 1,570; 1,527 | |
| Restate, 1,024 clients (256 for `hub`) | 7,538; 7,049; 7,033 | 1,716; 1,600; 1,578 | 201; 187; 220 |

| p99 in ms, at half of Restate's peak | Restate | gRPC | HTTP | HTTP with idempotency keys |
|---|---|---|---|---|
| `call` | 71.1; 92.0; 75.6 | 2.3; 2.5; 2.4 | 7.4; 8.8; 7.4 | 13.3; 14.0; 14.0 |
| `chain` | 269; 251; 233 | 7.6; 8.4; 7.5 | 10.7; 11.3; 10.3 | 15.5; 17.1; 13.7 |

Most of these HTTP calls are a node's first to their component, which takes [several commits](restate-comparison.md).

The journal gives the distance to the [roofline](roofline.md).

## Scaling

These runs on small machines used `cd8c6d4` with the [packet changes](headroom.md) that followed it, without link-time optimisation.

`vatwork bench chain --config client.toml --scale 0.25 --distribution uniform --duration 5`, with a `--concurrency` of
400 per node. Another workload shared some of the machines. Without `--partition-by-shard`, the generators' packets limit `call`.

| Thousands of messages/s | 5 nodes | 10 | 20 | 40 | 79 |
|---|---|---|---|---|---|
| `chain` | 39 | 25 | 55 | 180 | 316 |
| `call` | 89 | 81 | 133 | 221 | 270 |
| `call --partition-by-shard` | 109 | 201 | 470 | 993 | 1,742 |

## Scale 10

One run of the optimized build of `2b28250` on 80 small machines, with four generators. A ramp found the highest rate that held, and the upgrade ran at 80% of it.

```sh
vatwork bench settlement --config client.toml --hub-placement dedicated --scale 10 --threads 3 --generators 4 --listen 0.0.0.0:7500 --warmup 20 --duration 60 \
  --ramp 80000,120000,160000,190000,220000,250000,280000,312500 --step-duration 5 --max-p99-ms 400
```

| p99 in ms, by messages/s | 80,000 | 120,000 | 190,000 | 250,000 | 280,000 | 312,500 | 224,000 for 439 s, with the upgrade |
|---|---|---|---|---|---|---|---|
| All calls | 80 | 98 | 125 | 221 | 175 | 444; 3,567 | 154 |
| Bystanders | 35 | 46 | 78 | 286 | 162 | 182; 1,618 | 124 |
| Callers of the hub | 29 | 29 | 52 | 63 | 136 | 2,608; 4,679 | 179 |
| Trades | 124 | 168 | 196 | 222 | 232 | 271; 282 | 194 |

The hub paused for 3.4 ms. Two million waiters resubscribed in 125 s, 30 million entries were cleaned in 398 s, and the largest node had 217 MB.
The upgrade's worst 1-second p99 was 2.6 s for bystanders and 392 ms for the hub's callers. [Trades' eight commits, packets and the hub's thread](headroom.md) are the limits.

## 1,000 machines

996 nodes of one core and four generators, at `9cbdc53`. The load was `chain --distribution uniform`, with 12 components and 150 messages/s
per node. Parentheses hold the maximum over the nodes, after the median.

| | 80 machines of one core | 996 |
|---|---|---|
| Formation, s | 1.5 | 20 |
| Idle CPU, % of a core | 0.46 (0.90) | 0.45 (1.13) |
| Idle memory, MB | 30 (33) | 34 (74, the control leader) |
| Idle control leader, % of a core | 0.40 | 0.75 |
| Peer connections, idle and under load | 7 (8) and 22 (79) | 7 (7) and 36 (995) |
| CPU per message, µs | 1,382; 1,398; 1,422; 1,426 | 941 |
| p99, ms | 61; 63; 72; 69 | 2,803 |

The generators' tunnels dropped packets on 996, so calls arrived in bursts and shared packets. CPU per packet was 1.1 times that on 80.

`settlement` at scale 1 and 5,000 messages/s passed while four machines were destroyed, the control leader and the hub's leader among them. Waiters
resubscribed in 88 s, and some calls stalled for up to 18 s. [The journal](thousand-machines.md) has the details.

## Failures

`settlement` at scale 1 and 10,000 messages/s on 9 small machines, with the optimized build of `13711bc`. [The independent audit](audit.md)
added its own clients, so the busiest node used 89 to 94% of its cores.

| Fault | Serving again, s | Normal p99, s |
|---|---|---|
| A leader's machine is lost silently | 1.53; 2.08 | 1.53; 2.10 |
| The hub's leader is lost silently in the storm | 0.74 | Not measured |
| A leader cannot send | 1.02 | 1.20 |
| A leader cannot receive | 4.03, the whole partition; 1.14 | Not measured; 1.20 |
| A leader restarts with an empty disk | 1.43 | 1.43 |
| 3 nodes are cut off from 6 | 2.01 | 2.01 |
| Every machine loses power | 4.79 | 5.70 |

With earlier builds, a slow disk, clock skew and a rolling restart caused no stall. Nor did [moving the hub's shard](degraded-machines.md),
which raised bystanders' worst p99 to 76 ms, and to 192 ms during the hub's upgrade.

## Release 0.3: settlement on 80 machines

Cloud VMs of 2 cores on shared hosts, at 25,000 messages/s. Their network tunnels use the same cores, an idle round trip takes 1 to 2.4 ms,
and peers fell silent for 40 to 200 ms about ten times a second across the cluster. The hub has 3 million references and 200,000 open promises.

```sh
vatwork bench settlement --config client.toml --generators 4 --listen 0.0.0.0:7500
```

| Figure | Runs | Target |
|---|---|---|
| Trades' worst 1 s p99 during the hub's upgrade | 180; 276; 313 ms | A quarter of this: **missed** |
| The same before the upgrade | 240; 204; 382 ms | |
| Trades' median | 58; 76; 80 ms | 1.3 times a single call's: **missed** |
| CPU per message | 1,096; 1,097; 1,104 µs | Half of this: **missed** |
| Packets per message | 3.2; 3.0; 2.9 | |
| 200,000 waiters resubscribed | 10.1; 8.8; 8.7 s | Half of this: **missed** |

## Release 0.3: peaks on one machine

Three nodes and the generator on a quiet 32-core VM, without the CPU that takes the disk's interrupts. The seeds were 7101 to 7103.

```sh
taskset -c 0-30 vatwork bench call --json --data-dir data --seed 7101 --concurrency 3072 --duration 4   # likewise chain and hub
```

| Workload | Thousands of messages/s | CPU per message, µs |
|---|---|---|
| `call` | 221; 213; 188 | 45; 46; 52 |
| `chain` | 77; 86; 94 | 134; 119; 111 |
| `hub` | 114; 118; 112 | 20; 19; 20 |
