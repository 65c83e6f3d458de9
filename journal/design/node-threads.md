# Threads, sockets and memory of a node

[The event loop now moves between threads](event-loop-sharing.md), which replaces the choice of `worker_count` described here.

## Problem

A node has one or two cores, and a packet, a sync and a thread wake-up each cost more than a delivery. An idle
node must stay below 40 MB and 1% of a core.

All figures are from release builds on a shared 32-core VM with a load average of 75 to 110. Latencies mostly
show waiting for a core. CPU time and memory are more reliable.

## One thread for sockets, gateway and shards

With `worker_count = 1`, a current-thread Tokio runtime runs the peer sockets, the gateway and the host. The loop
drains every ready input, runs one turn and queues the outputs, so batches grow with load and no timer delays
them. The only other thread on a message's path is the log writer.

The alternative moves the kernel shards to a second thread (`worker_count = 2`). Three nodes pinned to two cores
each, `bench call --scale 0.2 --rate 15000 --duration 6`, three alternating runs:

| | CPU µs per message | Packets per message | Syncs per message | p50 ms | p99 ms | Peak MB |
|---|---|---|---|---|---|---|
| One thread | 113, 106, 107 | 0.33, 0.21, 0.32 | 0.16, 0.11, 0.16 | 7.0, 10.0, 7.2 | 19, 29, 21 | 98, 92, 91 |
| Two threads | 132, 120, 112 | 0.46, 0.30, 0.24 | 0.22, 0.15, 0.14 | 4.9, 7.5, 9.0 | 21, 27, 107 | 106, 102, 106 |
| One thread, no huge pages | 114, 111, 104 | 0.31, 0.26, 0.18 | 0.16, 0.13, 0.09 | 7.1, 8.6, 11.9 | 21, 22, 30 | 82, 75, 79 |

One thread used 4 to 15% less CPU in each pair, so it is the default up to two cores. That is a smaller gain than
expected, and the second thread had the lower median in two of three runs. Peak throughput was not compared.

Reasoned, not measured:

- A busy loop yields twice between turns. The runtime polls the sockets only after the first yield, and then runs
  the loop before the readers that it woke. With one yield, input would wait for one more turn.
- One connection serves both directions, so TCP acknowledgements travel with replies. When both nodes dial at once,
  one connection is discarded with its packets; the host detects that from sequence numbers.
- A 32 KiB buffer lies under TLS, so that a large packet does not take one read per 4 KiB.
- A broken connection is dialed again at once. A refusal shows that the process has exited, which starts the
  failover without a heartbeat timeout.

## Huge pages

mimalloc requests transparent huge pages, so each thread's first allocations cost about 2 MB. Idle nodes of a new
cluster; the figure in brackets is anonymous memory, and the rest is the shared executable:

| Workers | With huge pages, MiB | Without, MiB |
|---|---|---|
| 1 | 33 (8.8) | 28 (3.7) |
| 8 | 44 (19.1) | 30 (5.5) |

With eight workers, `bench chain --scale 0.05` peaked at 93 MB with them and 69 MB without. The first table shows no
CPU cost above the noise, so they are disabled.

## Many nodes on one machine

One run each, still with huge pages:

| Nodes | `cluster up` | Idle CPU per node, median / maximum | Resident MiB, median / maximum |
|---|---|---|---|
| 3 | 0.6 s | 0.34% / 0.37% | 33 / 33 |
| 80 | 5.3 s | 0.30% / 0.38% | 35 / 37 |
| 300 | 23 s | 0.26% / 0.36% | 36 / 54 |

These nodes had compiled no module. One that had just compiled two was at 68 MB, with huge pages.
