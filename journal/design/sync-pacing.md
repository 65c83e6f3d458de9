# Pacing the log's syncs

## Problem

The log writer synced again as soon as any batch waited: 1,200 to 2,700 times a second on a loaded node. Each sync costs about 125 µs of CPU time and two or three interrupts. A virtio disk
with one queue sends all of them to one CPU, and a busy worker that Linux left there fell seconds behind. No slow step was logged, and the measure of starvation ignored workers.

## Options

| Rule for 2 ms between syncs | Result |
|---|---|
| Always | Saved 15 to 30% of the CPU time on one workload, but added up to 4 ms to the median at low load. |
| Above a rate of syncs | Reasoned only. One caller that waits for each reply reaches any rate that the disk allows, and waiting saves it nothing. |
| While 24 of the last 32 syncs overlapped with a further batch | Never delays such a caller. But on a slow disk it also paced nodes with 300 messages/s: the trades' median rose from 15 and 17 ms to 29 and 23, for no CPU time. |
| **That, and only while the node [needs more than one core](event-loop-sharing.md)** | Kept. |

## Figures

Three nodes on 12 cores, `bench call --scale 0.1 --concurrency 3072`, alternating twice. The machine was busy, so the rates do not separate the options.

| Interval | Calls/s | p99, ms | Log writer's wake-ups per call |
|---|---|---|---|
| None | 173,000; 228,000 | 38; 37 | 0.04 |
| 1 ms | 204,000; 221,000 | 33; 35 | 0.04 |
| **2 ms** | 206,000; 222,000 | 30; 33 | 0.02 |

`bench fan-in` on five nodes at 20,000 messages/s, with the busiest worker pinned to the disk's interrupt CPU, one run each on that machine: a node's syncs fell from 1,241 to 473 a
second, the median from 10.7 s to 17 ms, and the worst p99 from 24.7 s to 2.6 s. Other processes were using that disk too.

## Workers' lost time

Each worker now exports its busy, CPU and lost time. Lost time counts from the arrival of an input, so it includes a late wake-up, and only beyond the 7 ms that the event loop is allowed too. It is a
second share beside [the event loop's](starved-leaders.md), and the larger counts. Their sum would count one pause of the process twice, which is enough for a handover. A worker above half a core
keeps its leaderships, as the event loop does.

Interrupts do not show in it: a kernel without `CONFIG_IRQ_TIME_ACCOUNTING` bills them to the interrupted thread. They show as utilization.
