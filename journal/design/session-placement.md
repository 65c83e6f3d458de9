# Calls through the session's shard, or straight to the target's

## Problem

A session's sequence numbers, references and results live in one shard. One session is the simplest for an application, since
any reference can go in any call. But a call to another shard then commits three times: admission, delivery and result.

## Measurements

Both work. `vatwork bench call --sessions target-shard|any-shard --duration 5` on three 2-core machines with six shards,
so one call in six is local by chance. Three alternating runs each, with the log still in RocksDB.

| | A session in each target's shard | A session in any shard |
|---|---|---|
| `--concurrency 1024`: calls/s | 43,600; 48,000; 52,300 | 21,500; 24,000; 25,600 |
| CPU per call, µs | 50; 46; 45 | 96; 93; 90 |
| Log bytes per call, three replicas | 253; 255; 253 | 1,022; 1,181; 1,052 |
| `--rate 3000`: p50, ms | 10.0; 8.9; 8.4 | 26.9; 26.5; 20.7 |
| p99, ms | 19.7; 18.7; 16.6 | 49.3; 49.1; 37.9 |

## Decision

Going straight doubles throughput and divides the median by 2.7. The arguments never reach a log, because the call is admitted
and delivered in one batch. `SessionPool`, the HTTP API and the benchmarks therefore use a session per shard. The price is
up to one session per client and shard, and references that are valid in only one of them, so a single session remains the
choice for a client that passes references between components.
