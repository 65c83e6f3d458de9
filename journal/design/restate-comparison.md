# Side by side with Restate

## Method

Commit `5714c58`, the `baseline` commit and Restate 1.7.12 ran in turn for three rounds on an otherwise idle 32-core AMD EPYC VM. Each system's
three nodes and its generator were pinned to the same 16 cores, with uniform keys and fsync on. Restate had its Rust SDK,
six partitions and no journal retention, and was driven by a minimal HTTP/1.1 client for 5 s per case. Every run passed its system's check.

```sh
taskset -c 16-31 vatwork bench call --distribution uniform --duration 4 --interface grpc --concurrency 3072 --warmup 1
taskset -c 16-31 vatwork bench call --distribution uniform --duration 4 --interface http --concurrency 3072 --threads 4
taskset -c 16-31 vatwork bench call --distribution uniform --duration 4 --interface http --rate 3874 --warmup 1
```

Vatwork also paid for TLS, tokens, 200-byte arguments and a third copy of the log; Restate kept two. Restate paid for calling its
handlers in another process. The runs are too short to show either system's compactions at steady state.

## Peak calls/s

| Case | Restate | `grpc` | `http` | `http-keyed` | `baseline`, `grpc` |
|---|---|---|---|---|---|
| `call`, 3,072 clients | 7,204; 6,984; 7,179 | 257,208; 251,724; 237,930 | 125,102; 119,962; 127,564 | 98,549; 84,947; 95,653 | 116,439; 103,716; 99,654 |
| `call`, 1,024 | 7,747; 7,246; 7,418 | 130,155; 131,286; 135,063 | 103,416; 98,174; 108,318 | | |
| `chain`, 3,072 | 1,469; 1,588; 1,626 | 28,172; 32,716; 30,614 | 33,269; 34,636; 34,140 | 31,804; 28,279; 34,866 | 18,634; 16,700; 16,117 |
| `chain`, 1,024 | 1,636; 1,704; 1,699 | 30,172; 16,839; 24,920 | 32,170; 25,944; 21,802 | | |
| `hub`, 256 | 210; 230; 212 | 67,393; 60,427; 73,742 | 56,503; 51,006; 57,384 | 42,380; 40,103; 46,352 | |
| `hub`, 3,072 | | 111,443; 97,704; 103,803 | | | 41,094; 43,089; 43,132 |

With 3,072 clients, against Restate's better client count, the worst round is 32, 16 and 11.7 times on `call`, and 17, 20 and 16.6 times on
`chain`. One `chain` run with 1,024 clients reached only 9.9 times.

## p99 in ms, at half of Restate's peak

| Case | Restate | `grpc` | `http` | `http-keyed` |
|---|---|---|---|---|
| `call` at 3,874; 3,623; 3,709 calls/s | 84.9; 71.8; 70.0 | 2.4; 2.6; 2.5 | 6.5; 6.4; 5.7 | 13.1; 12.0; 12.6 |
| `chain` at 818; 852; 850 calls/s | 251; 252; 302 | 7.8; 9.2; 8.0 | 11.7; 11.8; 10.9 | 15.0; 16.9; 18.2 |

In such short runs, about half or more of the HTTP calls are a node's first to their component, which take three or four round trips.

An earlier single round, at `a0ecef1`, gave Restate 9,068 and 2,082 calls/s, and Vatwork 27, 14.8 and 10.6 times that on `call`. Its one
`http` latency run, at 3,000 calls/s, had a p99 of 97 ms while the hypervisor was withholding the VM's cores.

## Repeated at `5146915`

The same comparison ran again for three rounds on a fresh VM of the same kind, with the commands above. Each round ran `baseline`, then
`5146915` through gRPC, then Restate, then the remaining cases of `5146915`. Every Vatwork run had a `violation_count` of 0, and Restate's
counters had the expected sum.

| Peak calls/s | Restate | `grpc` | `http` | `http-keyed` | `baseline`, `grpc` |
|---|---|---|---|---|---|
| `call`, 3,072 clients | 5,168; 5,718; 6,626 | 240,644; 175,729; 257,040 | 89,843; 100,431; 135,429 | 68,469; 76,831; 105,130 | 107,510; 99,024; 94,852 |
| `call`, 1,024 | 5,895; 6,101; 7,662 | | | | |
| `chain`, 3,072 | 1,139; 1,253; 1,538 | 36,165; 26,682; 24,868 | 26,315; 30,469; 32,014 | 25,193; 43,216; 30,242 | 18,138; 15,851; 16,134 |
| `chain`, 1,024 | 1,279; 1,366; 1,625 | | | | |
| `hub`, 3,072 | | 129,360; 104,136; 114,156 | | | 39,461; 32,307; 39,920 |

| p99 in ms, at half of Restate's peak | Restate | `grpc` | `http` | `http-keyed` |
|---|---|---|---|---|
| `call` at 2,948; 3,051; 3,831 calls/s | 93.9; 84.5; 74.7 | 8.5; 3.9; 3.3 | 8.2; 8.4; 7.9 | 15.4; 13.2; 12.3 |
| `chain` at 640; 683; 813 calls/s | 353; 295; 278 | 10.4; 7.9; 9.1 | 13.2; 11.7; 13.1 | 17.2; 16.9; 17.1 |

Against Restate's better client count in the same round, the worst round is 28.8, 15.2 and 11.6 times on `call`, and 15.3, 19.7 and 18.6 times
on `chain`. The worst p99 is 1/11, 1/9.4 and 1/6 of Restate's on `call`, and 1/30, 1/21 and 1/16 on `chain`. The medians are 2.4, 1.7 and
2.9 times `baseline`'s on `call`, `chain` and `hub`.

The rounds differ more than before. From the first to the third, Restate's `call` peak rose by 30% and `http`'s by 51%. The worst
`http-keyed` run of `call` is 8.9 times Restate's best run of any round. `5714c58` did not run here, so these figures do not show whether
the higher p99 of `call` through `grpc` (2.4 to 2.6 ms before) comes from the code or from the VM.

### The hub upgrade in the same rounds

Each commit began its turn with `vatwork bench settlement --scale 1`, on all 32 cores. The first round ended with one run with `--nodes 80`,
whose processes shared those cores and one disk. Every run had 200,000 retries. Latencies are in ms.

| | `5146915`, 3 nodes | `baseline`, 3 nodes | `5146915`, 80 nodes |
|---|---|---|---|
| Messages/s, of 25,000 offered | 24,985; 25,074; 25,042 | 25,010; 25,032; 24,998 | 24,982 |
| p50 | 2.6; 2.7; 3.0 | 4.8; 5.6; 5.1 | 13.8 |
| p99 | 38.2; 38.5; 46.5 | 131; 170; 163 | 150 |
| Worst 1 s p99 in the upgrade, bystanders | 20.1; 20.1; 29.5 | 154; 173; 221 | 252 |
| The same before the upgrade | 7.3; 15.6; 12.2 | 22.1; 51.5; 21.0 | 68.2 |
| Worst 1 s p99 in the upgrade, hub callers | 25.1; 25.4; 39.8 | 160; 511; 217 | 170 |
| Hub pause | 2.5; 1.7; 1.4 | 1.6; 1.5; 3.7 | 3.1 |
| Upgrade answered, s | 0.19; 0.20; 0.19 | 0.69; 0.72; 0.65 | 0.82 |
| Waiters resubscribed, s | 5.23; 5.57; 5.45 | 12.4; 13.7; 13.1 | 8.0 |
| Entries cleaned, s | 21.2; 21.5; 21.4 | 28.5; 29.8; 29.0 | 24.6 |
| CPU per message, µs | 424; 422; 432 | 420; 416; 415 | 734 |
| Largest node, MB | 573; 579; 553 | 530; 549; 519 | 202 |

On three nodes, resubscription misses its 5 s target in every run. Bystanders miss 25 ms in one run, and twice their earlier p99 in two.
CPU per message and memory are slightly above `baseline`'s. The run with 80 nodes misses the latency and resubscription targets.

## Why the p99 of `call` rose, and is higher by HTTP

`taskset -c 16-31 vatwork bench call --distribution uniform --rate 3000 --duration 4` on the same kind of VM, in three alternating rounds. Figures are the p99 in ms.

| Interface | Components, warm-up | `9cbdc53` | `b2651d2` |
|---|---|---|---|
| `grpc` | 6,000, 1 s | 2.3; 2.2; 2.5; 2.5; 2.4; 2.3 | 2.9; 3.1; 3.3; 3.3; 3.2; 3.2 |
| `http` | 6,000, 1 s | | 7.0; 8.0; 7.5 |
| | 300, 2 s | | 2.9; 3.6; 3.4 |
| `http-keyed` | 6,000, 1 s | | 12.2; 14.1; 11.4 |
| | 300, 2 s | | 3.0; 3.4; 3.2 |

- **The code added 0.8 ms**, and the 8.5 ms above did not recur. The suspect is [the first coalescing rule](client-coalescing.md), whose threshold was this load's
  1,000 calls/s on each connection.
- **HTTP is as fast as gRPC once a node has called a component.** The first call also resolves the name and imports the root, and with a key it opens a session and
  imports the root again. That makes three or five commits instead of one. The comparison's 15,000 calls are spread over 18,000 pairs of node and component, so most are first calls.

## Repeated at `5f8825f`

Three more rounds ran on a fresh VM of the same kind, in the same order as at `5146915`. Both commits were built with `make build`, which has no
profile-guided optimization. Every Vatwork run had a `violation_count` of 0. Restate returned no errors, and its counters had the expected sum.
Its `hub` peaks lasted 3 s and used 8 and 256 clients; with 256, its p99 was already 1.3 to 1.5 s.

| Peak calls/s | Restate | `grpc` | `http` | `http-keyed` | `baseline`, `grpc` |
|---|---|---|---|---|---|
| `call`, 3,072 clients | 7,074; 7,917; 6,441 | 261,766; 246,575; 285,655 | 122,977; 122,801; 123,583 | 99,002; 93,781; 91,500 | 114,774; 103,991; 109,056 |
| `call`, 1,024 | 7,538; 7,049; 7,033 | | | | |
| `chain`, 3,072 | 1,687; 1,570; 1,527 | 29,185; 35,085; 43,115 | 32,385; 41,442; 36,582 | 29,655; 32,352; 38,718 | 18,485; 17,393; 17,878 |
| `chain`, 1,024 | 1,716; 1,600; 1,578 | | | | |
| `hub`, 3,072 | | 141,344; 127,969; 143,086 | 83,991; 115,003; 112,666 | 62,564; 62,788; 71,921 | 40,788; 41,947; 44,221 |
| `hub`, 256 | 201; 187; 220 | | | | |
| `hub`, 8 | 207; 207; 232 | | | | |

| p99 in ms, at half of Restate's peak | Restate | `grpc` | `http` | `http-keyed` |
|---|---|---|---|---|
| `call` at 3,769; 3,959; 3,517 calls/s | 71.1; 92.0; 75.6 | 2.3; 2.5; 2.4 | 7.4; 8.8; 7.4 | 13.3; 14.0; 14.0 |
| `chain` at 858; 800; 789 calls/s | 269; 251; 233 | 7.6; 8.4; 7.5 | 10.7; 11.3; 10.3 | 15.5; 17.1; 13.7 |
| `hub` at 104; 104; 116 calls/s | 10.0; 48.5; 44.5 | 2.9; 2.5; 2.1 | 2.8; 3.1; 2.4 | 3.2; 2.9; 2.7 |

Each ratio is that of the worst round, against Restate's better client count in the same round.

| Peak and p99, relative to Restate | `grpc` | `http` | `http-keyed` |
|---|---|---|---|
| `call` | 31.1× and 1/30 | 15.5× and 1/9.6 | 11.8× and 1/5.3 |
| `chain` | 17.0× and 1/29 | 18.8× and 1/22 | 17.2× and 1/14 |
| `hub` | 616× and 1/3.4 | 405× and 1/3.5 | 302× and 1/3.1 |

The medians are 2.4, 2.0 and 3.4 times `baseline`'s on `call`, `chain` and `hub`. The p99 of `call` through `grpc` is back in the range of
`9cbdc53`, which did not run here. Each `hub` p99 comes from fewer than 600 calls.

### The hub upgrade at `5f8825f`

`vatwork bench settlement --scale 1` on all 32 cores, and once with `--nodes 80`. Every run had 200,000 retries. Latencies are in ms.

| | `5f8825f`, 3 nodes | `baseline`, 3 nodes | `5f8825f`, 80 nodes |
|---|---|---|---|
| Messages/s, of 25,000 offered | 25,028; 24,985; 24,977 | 24,963; 24,937; 25,108 | 24,947 |
| p50 | 2.9; 3.4; 2.8 | 4.6; 4.8; 4.7 | 8.8 |
| p99 | 40.6; 46.4; 41.7 | 156; 166; 110 | 70.1 |
| Worst 1 s p99 in the upgrade, bystanders | 34.4; 15.8; 26.5 | 177; 232; 130 | 29.1 |
| The same before the upgrade | 10.6; 13.3; 11.2 | 19.2; 24.8; 25.8 | 23.3 |
| Worst 1 s p99 in the upgrade, hub callers | 29.9; 14.3; 36.7 | 475; 217; 178 | 40.1 |
| Hub pause | 1.6; 1.9; 1.7 | 1.2; 1.4; 2.1 | 2.2 |
| Upgrade answered, s | 0.19; 0.21; 0.18 | 0.68; 0.66; 0.66 | 0.74 |
| Waiters resubscribed, s | 5.52; 6.45; 5.19 | 11.9; 12.7; 12.9 | 5.52 |
| Entries cleaned, s | 21.5; 22.4; 21.1 | 27.8; 28.7; 29.0 | 21.7 |
| CPU per message, µs | 420; 429; 408 | 411; 407; 406 | 747 |
| Largest node, MB | 335; 334; 342 | 546; 530; 526 | 152 |

On three nodes, resubscription misses its 5 s target in every run. Bystanders miss 25 ms in two runs, and twice their earlier p99 in the same
two (3.3 and 2.4 times). The run that meets both has the slowest resubscription. Neither figure is better than at `5146915`, which ran on
another VM. The largest node uses 41% less memory than it did then, but more than 256 MB. CPU per message is still slightly above `baseline`'s.

The single run with 80 nodes misses 25 ms for bystanders and 5 s for resubscription. Its bystanders' figure was 252 ms at `5146915`.

## Repeated at `43ed1bef`, with release 0.3

**Both targets are missed.** `chain` reaches 15.5 times Restate's peak, against a target of 50. The peaks through `grpc` are up to 4% below
those of release 0.3 (`d5710650`), against a target of not slower.

Three rounds ran on a fresh, otherwise idle 32-core AMD EPYC VM, with the data on ext4, where the median `fdatasync` took 0.32 to 0.39 ms.
Each round ran Restate, then 0.3, then `43ed1bef`, all under `taskset -c 15-30`. Neither commit had profile-guided optimization.
Restate had the settings of the first section, but its `call` and `chain` peaks ran only with 3,072 clients. In earlier rounds, 1,024 clients
gave it up to 16% more. Every Vatwork run had a `violation_count` of 0. Restate returned no errors, and its counters had the expected sums
(162,796; 152,380; 153,954).

```sh
vatwork bench WORKLOAD --distribution uniform --duration 4 --warmup 1 --interface grpc --concurrency 3072
vatwork bench WORKLOAD --distribution uniform --duration 4 --warmup 1 --interface http --concurrency 3072 --threads 4
vatwork bench call --distribution uniform --duration 4 --warmup 1 --interface INTERFACE --rate 3500
vatwork bench chain --distribution uniform --duration 4 --warmup 1 --interface INTERFACE --rate 2400
```

A `chain` call is three messages, and `--rate` counts messages. The tables count calls.

| Peak calls/s | Restate | 0.3, `grpc` | `43ed1bef`, `grpc` | `43ed1bef`, `http` |
|---|---|---|---|---|
| `call`, 3,072 clients | 8,089; 7,500; 7,810 | 219,863; 205,556; 222,843 | 211,775; 205,058; 217,797 | 80,460; 83,841; 88,735 |
| `chain`, 3,072 | 1,771; 1,670; 1,610 | 28,055; 25,423; 27,241 | 27,872; 25,840; 26,256 | 24,788; 25,092; 25,239 |
| `hub`, 3,072 | | 110,148; 113,027; 116,772 | 105,731; 110,656; 115,536 | 72,981; 88,538; 93,279 |
| `hub`, 8 | 202; 185; 198 | | | |

| p99 in ms | Restate | `43ed1bef`, `grpc` | `43ed1bef`, `http` |
|---|---|---|---|
| `call` at 3,500 calls/s (Restate: 4,045; 3,750; 3,905) | 78.5; 95.2; 82.5 | 2.6; 2.6; 2.6 | 18.2; 18.6; 18.0 |
| `chain` at 800 calls/s (Restate: 886; 835; 805) | 266; 257; 274 | 11.3; 9.1; 9.4 | 17.8; 14.8; 14.2 |
| `call`, one client | 11.6; 12.1; 12.0 | | |
| `chain`, one client | 111; 137; 112 | | |

Restate's rates are half of its peak, which is up to 16% above Vatwork's fixed rates, so the p99 ratios favor Vatwork. `hub` has no ratio to
Restate, because the client counts differ.

| Worst round | `grpc` to Restate, peak and p99 | `http` to Restate, peak and p99 | `grpc` to 0.3, peak |
|---|---|---|---|
| `call` | 26.2× and 1/29 | 9.9× and 1/4.3 | 0.96× |
| `chain` | 15.5× and 1/23 | 14.0× and 1/15 | 0.96× |
| `hub` | | | 0.96× |

- **`chain` has not gained.** 0.3's worst round is 15.2 times Restate. The target needs 80,500 to 88,550 calls/s in these rounds.
- **The loss against 0.3 is smaller than the variation between rounds.** Each median is 2 to 4% below 0.3's and inside 0.3's range. However,
  `43ed1bef` is slower in eight of the nine pairs. It always ran second, so an effect of the order is not excluded.
- **`http` is worse than at `5f8825f`.** Its `call` peak was about 123,000 calls/s there, and its p99 7.4 to 8.8 ms. That was another VM, but
  Restate's figures and the p99 of `call` through `grpc` are about the same on both, which suggests a regression in the code.

**Through `http`, `43ed1bef` has twice the p99 of 0.3 with first calls, and its keyed peak is lower.** Three further rounds of `call` ran on
another VM of this kind, with 0.3 first in each. The peaks had `--concurrency 3072 --threads 4`. Every `violation_count` was 0.

| `call` | 0.3 | `43ed1bef` | Ratio of medians |
|---|---|---|---|
| `http` peak, `--warmup 1` | 75,930; 92,715; 100,584 | 80,485; 81,719; 82,023 | 0.88 |
| `http` peak, `--warmup 6` | 80,161; 105,731; 80,642 | 82,071; 74,399; 84,303 | 1.02 |
| `http-keyed` peak, `--warmup 6` | 58,570; 80,717; 70,346 | 56,960; 54,864; 59,489 | 0.81 |
| p99 in ms, `http`, `--rate 3500 --warmup 1` | 9.7; 9.6; 10.3 | 18.5; 18.6; 18.1 | 1.90 |
| The same with `--scale 0.05 --warmup 3` (no first calls) | 2.6; 2.4; 2.7 | 2.8; 2.5; 2.7 | 1.03 |

The unkeyed peaks are inconclusive: both medians are inside 0.3's range, although `43ed1bef` never approached 0.3's best runs. 0.3 did not
reach 123,000 either. The causes below are inferences from the code; no profile or bisection has tested them.

- **First calls.** Opening a target now also sends `find_host`, but concurrently with the list of predecessors, so the gateway alone hardly
  explains 8 ms. The fsyncs per call fell from 2.3–2.6 to 1.3 in that case, and stayed at 1.9–2.0 without first calls. That suggests the batched
  appends to spare voters on a busy machine (`990764de`). A run with `spare_append_delay_ms = 0` would test it.
- **Keyed calls** write 1,406 to 1,429 log bytes each instead of about 1,030, and take 228 to 249 µs of CPU time instead of 158 to 217. The likely
  cause is that the host now records which session has each key, so that [keys follow a move](following-moves.md).
