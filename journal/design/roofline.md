# The roofline of one message

## The limit

An entry costs 4 packets and 3 fsyncs whatever it holds. On our VMs a small packet takes about 35 µs of CPU at each end, and an
overwriting fsync about 130 µs, so an entry costs about 670 µs over three replicas. Everything else is per message: 2.4 µs in the
sandbox (measured), and an estimated 2 µs for TLS, decoding and three row updates on three replicas.

| Per call | `hub` | `call` | `chain` (3 messages, 2 notifications) |
|---|---|---|---|
| Commits on the critical path | 1 | 1 | 5 |
| Latency, at 1.3 ms a commit and 0.55 ms a link | 2.4 ms | 2.4 ms | 9.8 ms |
| Packets and fsyncs, alone | 4 and 3 | 4 and 3 | 24 and 15 |
| The same, in entries of 128 deliveries | 0.03 and 0.023 | 0.03 and 0.023 | 0.16 and 0.12, plus frames |
| CPU in such entries | 10 µs | 10 µs | 48 µs, or 16 a message |
| Rows in the log, three replicas | 132 bytes: the result | 285: also the record | About 2,200: also the arguments twice |

The first two byte counts are from the [kernel's benchmark](kernel-storage.md). The third is an estimate.

## The distance

Medians of three saturated runs on 16 cores, from the [comparison with Restate](restate-comparison.md). Per message, over all replicas, `baseline` → `5714c58`.

| | CPU, µs | Times the limit | Packets | Fsyncs | Log bytes |
|---|---|---|---|---|---|
| `hub` | 58 → 21 | 2.1 | 0.039 → 0.024 | 0.029 → 0.018 | 1,150 → 185 |
| `call` | 73 → 40 | 4 | 0.060 → 0.044 | 0.029 → 0.025 | 597 → 357 |
| `chain` | 152 → 106 | 6.6 | 0.090 → 0.118 | 0.048 → 0.060 | 1,660 → 1,680 |
| `call` through HTTP | 474 → 85 | | 0.87 → 0.079 | 0.27 → 0.034 | 950 → 358 |

Batching was near its limit from the start. We expected packets and fsyncs to dominate, but at saturation the excess was rows and
cache misses. In the order in which profiles showed them:

1. RocksDB insertions of short-lived rows: [the write buffer](state-write-buffer.md).
2. Calls written to an inbox before their delivery: [the ingress queue](ingress-queue.md).
3. One thread for all HTTP, and a session per component: [the HTTP API](http-api.md).
4. The memory reset, and a new instance for each large message: [card marking](guest-memory-reset.md).

The figures also include the other changes between the two commits, such as the segmented log.

## Three 2-core machines

AMD EPYC VMs whose network tunnels use the same cores, with an 8-core generator, Zipf keys and `--concurrency 3072 --duration 6`. Runs
alternated; the machines' speed drifts. Calls/s.

| | `baseline` | `6e47330`, with large requests weighted in the ingress queue |
|---|---|---|
| `hub` | 18,777; 24,439; 23,831 | 70,620; 62,699; 52,880 |
| `call` | 33,536; 35,146; 32,673 | 67,508; 55,445; 72,829 |
| `chain` | 5,194; 4,998; 5,100 | 8,653; 9,921; 9,426 |
| `hub --rate 50000` | 17,983 | 50,050; 50,134; 45,132, with p99 of 58; 97; 772 ms |
| `hub --rate 200000` | | 54,089 |
| `hub`, 16 KiB; 64 KiB; 1 MB arguments, with fewer clients | | 3,000; 555; 43 |

So one component passes 50,000 messages/s at saturation, but without the margin to sustain that rate in every run. At 3,000 calls/s, the
median of `call` was 7.8 to 11.5 ms, three to five times the limit, against 1.6 ms on one machine. That gap was not broken down. Those
runs followed others on the same cluster, and runs at 100 calls/s between them counted 10 to 20 fsyncs a message instead of 3. A later local test
found the likely cause: after a run terminates its 6,000 components, their clean-up commits for about 12 s, with some 4,700 fsyncs a node. Over 60
consecutive runs on one 3-node cluster, each node's anonymous memory rose to about 270 MB in the first 44 and then stayed there.

## The leader's thread alone

[Later changes](row-pipeline.md) were measured without replication, TLS or sockets, as medians over ten 2-core VMs.

| CPU µs per message | `hub` | `call` | `chain` |
|---|---|---|---|
| `8ef7643` | 8.6 | 10.9 | 28.8 |
| `1bbb217` | 6.0 | 7.3 | 23.5 |
| The sandbox's 2.4 µs for each delivery | 2.4 | 2.4 | 4.0 |

## What is left

These observations precede those changes.

- The profile of `hub` is flat: the operating system 30%, the kernel's own functions 9%, the allocator 8% (nearly all a cache miss on its free
  list), guest code 7%, the write buffer 6% and `memmove` 5%. Storing results in chunks would remove part of the last three.
- A `chain` call makes about 24 row writes by our count, and a saturated shard still writes other shards' messages to its inbox.
- With 1,024 streaming clients, `call` has a p99 near 20 times its median and half the throughput of 3,072 clients. That suggests one
  shard holding the backlog; the cause was not found.
- Large arguments reach only 35 to 50 MB/s into one component on two cores. They were not profiled.
