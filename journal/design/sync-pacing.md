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
| That, and only while the process uses 0.8 cores | Also paced nodes with cores to spare. `chain` at 25,000 messages/s on three nodes: 20% less CPU time, but a median of 22, 19 and 18 ms against 16, 15 and 13. |
| That, and only while a worker is over 70% busy | `chain` had 13, 14 and 14 ms. But the pinned worker below still fell 14 s behind, because four other nodes shared its disk and did not pace. |
| **That, rising with a worker's utilization from 70 to 90%, or with that of the node's cores from 25 to 35%** | Kept. With `--core-count 10`, `chain` had 14 and 11 ms against 18 and 20 with the 0.8 cores, for 10 to 20% more CPU time. |

## Figures

Three nodes on 12 cores, `bench call --scale 0.1 --concurrency 3072`, alternating twice. The machine was busy, so the rates do not separate the options.

| Interval | Calls/s | p99, ms | Log writer's wake-ups per call |
|---|---|---|---|
| None | 173,000; 228,000 | 38; 37 | 0.04 |
| 1 ms | 204,000; 221,000 | 33; 35 | 0.04 |
| **2 ms** | 206,000; 222,000 | 30; 33 | 0.02 |

`bench fan-in` on five nodes with `--core-count 2` at 20,000 messages/s, with the busiest worker pinned to the disk's interrupt CPU:

| | A node's syncs/s | Interrupts/s on that CPU | Median, ms | Worst 1 s p99, ms |
|---|---|---|---|---|
| No pacing | 1,769; 1,241 | 10,705; 9,724 | 413; 10,664 | 13,621; 24,674 |
| The rule that was kept | 483; 511 | 5,004; 7,550 | 9; 14 | 97; 2,570 |

Compilers were using the same disk, which is why equal rates of syncs came with different interrupts. So pacing removes the stall only as far as the node's own syncs cause it.
These builds also had [a needless sleep](event-loop-sharing.md#a-mistake) in each turn of a busy worker. Without it, two runs at 7,200 and 7,400 interrupts/s had 295 and 3,600 ms.
**A worst p99 below 250 ms was reached in one of four runs**, and no run had the disk to itself.
Three later runs on an idle machine had 200, 3,558 and 1,564 ms. So pacing is no cure, and `stress/log_syncs_slow_busy_worker` is an expected failure.

## Workers' lost time

Each worker now exports its busy, CPU and lost time. Lost time counts from the arrival of an input, so it includes a late wake-up, and only beyond the 7 ms that the event loop is allowed too. It is a
second share beside [the event loop's](starved-leaders.md), and the larger counts. Their sum would count one pause of the process twice, which is enough for a handover. A worker above half a core
keeps its leaderships, as the event loop does.

Interrupts do not show in it: a kernel without `CONFIG_IRQ_TIME_ACCOUNTING` bills them to the interrupted thread. They show as utilization.
