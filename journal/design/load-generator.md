# The load generator

## Problem

The headline figure is the worst 1-second p99 of calls whose floor is about 1.3 ms, at up to 250,000 messages/s. The
generator must not hide a stall, must add little latency of its own, and must finish when the cluster cannot keep up.

## Decisions

The alternatives in this table were reasoned about, not built.

| Chosen | Alternative | Why |
|---|---|---|
| One runtime and one client for each thread | A shared multi-threaded runtime | No cross-thread wake-up for each call. More connections make the nodes' batches smaller, so the thread count follows the load. |
| A timerfd, with at least 100 us between wake-ups | Tokio's timer | Its 1 ms resolution would be counted as the cluster's latency. |
| Every sample, 4 bytes each, in 100 ms buckets | A histogram for each second | Windows can slide and widen, and percentiles are exact. Fixed windows can split a spike so that neither half reaches the p99; a unit test shows the case. |
| TCP between generator processes | Coordination through a component | Histories of hundreds of megabytes would pass through the cluster under test. |
| Modules built by `build.rs` and embedded | Files beside the binary | `cargo install` installs only the binary. The cost is that every build of it needs the Wasm target. |

## Measurements

Three local nodes, release build, on a shared 32-core machine with a load average of 70-105. The throughputs therefore say
little about the cluster.

| Run | Result |
|---|---|
| `call --concurrency 4096 --threads 1`, three runs | 7.3, 6.5 and 6.6 us of generator CPU per call, TLS and history included. That implies about 150,000 calls/s for each thread; the cluster limited the runs to 20,000-24,000. |
| `hub --rate 1000000 --threads 1 --duration 3` | Ended normally: 13,661 calls/s, 2,754,376 calls unsent, p99 15 s, flagged as overloaded, no violation. |
| `chain --scale 0.05` with all five faults | Serving again after 0.77 s (kill), 0.99 s (pause), 0.89 s (partition), 0.87 s (wipe) and 0.79 s (rollback); no violation. |
| `call --config`, with a node killed from outside | One stall detected, serving again after 0.68 s. |

## What went wrong

- The first HTTP client used hyper's on-demand connection pool. With 1,024 clients and a 2 s warm-up it measured 16 calls/s
  in one run and 2,084 in another, against 10,565 after a 10 s warm-up. More than half of the profile of the generator and one node
  was the generator's P-384 arithmetic: the run was measuring TLS handshakes. The pool now has a fixed size and is
  opened before the load: three runs with the 2 s warm-up gave 11,330, 20,948 and 28,822 calls/s.
- The plot drew each window half a second after its start. A widened window then showed latency rising two seconds before
  the fault that caused it. Windows are now drawn at their end.
- Node status that failed to parse was treated like a node that did not answer, so the first reports had no resource
  figures and no reason. The cause was `serde(flatten)`, which cannot read integer map keys. A parse error is now printed.

## Details as of 0.4

- `--concurrency` limits the calls in flight itself, so its sessions do not [shed load](../../docs/overload.md).
- Under overload, each generator thread stops at 200,000 calls in flight and falls behind its schedule. The load still
  ends on time. The run then waits for replies until none has arrived for 60 s.

With `partition`, all peer traffic passes through proxies for the whole run, which adds latency. With `http-keyed`, a request has
no timeout, so one that reaches a paused or partitioned node waits for the repair.

To measure faults that you inject yourself, run without `--faults`. The run then reports each stall: a latency above both
200 ms and ten times the median 1-second p99. Keep more than half of such a run free of faults.

Half of the bystanders are called from a session in another shard. The offenders are in two shards, and the bystanders there, the *neighbors*, have latency
classes of their own. The first 30% of `--duration` is quiet. Each offence then runs to its end, followed by another 10%. `--offences` selects them, and `--help` describes them.
