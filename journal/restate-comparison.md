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
