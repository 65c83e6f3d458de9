# The baseline

Commit `65a8b60`, tagged `baseline`, is the first that runs the main job whole: replicated and sandboxed, with the
demo, the four workloads, the checker and the real-process fault tests. Later versions are measured against it. It
already has TLS and tokens, so no later figure pays for something that this one leaves out.

## Method

`make build`, then three local nodes and the generator on one otherwise idle 32-core AMD EPYC VM, default settings,
a fresh seed each run. Every cell lists the three runs in order. The checker found no violation in any of the 21.

## `vatwork bench settlement --scale 1`

| Figure | Runs |
|---|---|
| Messages/s, of 25,000 offered | 25,034; 25,047; 25,071 |
| p50, ms | 4.7; 5.0; 4.7 |
| p99, ms | 87; 174; 140 |
| Worst 1 s p99 in the hub upgrade, bystanders, ms | 97; 209; 158 |
| The same, hub callers, ms | 95; 256; 171 |
| Hub pause, ms | 1.1; 2.6; 1.7 |
| Rejections and retries | 200,000 of each, every run |
| Waiters resubscribed, s | 11.7; 12.6; 12.7 |
| 3M entries cleaned, s | 27.6; 28.5; 28.5 |
| CPU per message, µs | 411; 405; 400 |
| Largest node, MB | 527; 496; 533 |

## Peak: `--concurrency 4096 --duration 5 --warmup 1`

| Workload | Messages/s | CPU per message, µs | Largest node, MB |
|---|---|---|---|
| `call` | 135,867; 121,379; 140,350 | 64; 69; 63 | 185; 173; 182 |
| `chain` | 61,718; 61,156; 69,542 | 138; 137; 123 | 205; 195; 195 |
| `hub` | 42,645; 34,202; 42,619 | 63; 71; 61 | 153; 158; 154 |

## At 25,000 messages/s: `--duration 4 --warmup 1`

| Workload | p50, ms | p99, ms | CPU per message, µs |
|---|---|---|---|
| `call` | 2.7; 2.9; 2.6 | 5.8; 11.8; 5.2 | 251; 253; 248 |
| `chain` | 17.7; 19.3; 16.9 | 80; 75; 75 | 281; 283; 276 |
| `hub` | 2.0; 2.0; 1.9 | 3.5; 3.4; 3.2 | 106; 107; 107 |

## What it showed

The upgrade itself was already constant-time. Everything around it missed: the storm took 12 s against 5, tail
latency during it was up to eight times the target, and one component stayed below 50,000 messages/s. A `hub` call cost
over 60 µs across three replicas, although the kernel and the sandbox, timed alone, add up to about 10.
