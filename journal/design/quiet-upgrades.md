# What delays a call during a storm at 80 shards

The aims were that no kind of call gets more than 1.5 times slower during an upgrade, and that the storm takes half as long as in 0.3. **The delays fell by half or more, the storm got longer, and neither aim is met.**

## Method

80 nodes on 12 cores of a shared VM, with their data on tmpfs: `settlement --scale 0.25 --rate 2000 --duration 8`, which has 50,000 waiters. Builds have no LTO, and the checker passed in each run.
At that rate the report widens its windows of trades far beyond the hub's upgrade, into the members' upgrades. So the figures here are the slowest call of each 0.1 s from the switch to the last retry: its median, and its maximum.
Other work on the machine varied, so only a difference of about twofold means anything.

## The cause

With [receipts](rejection-receipts.md) and a window of 8,192, calls took over 100 ms while three of the 12 cores were idle. `perf record --switch-events` showed why. The hub sent a page to every shard at once.
Each page takes a waiter's thread about 3 ms with cold caches, and Linux placed dozens of those threads on the core that had woken them. Every other thread on that core waited for 20 to 40 ms, at each hop of a call.

The hub's thread limits the storm: it ran for three quarters of it, at about 16 µs for a waiter, with a flat profile. So nearly all of the window was a standing queue.
That queue also is what a foreground message forces into the hub's inbox, and what the hub's ordered timers pull into the foreground.

## Changes

Switches in one binary. Each cell lists every run, in ms.

| | Bystanders: median | Maximum | Trades: median | Maximum | Storm, s |
|---|---|---|---|---|---|
| Without an upgrade | 3 to 8 | 5 to 39 | 12 to 22 | 15 to 155 | |
| Window of 8,192 | 30; 24; 70 | 114; 111; 128 | 75; 46; 209 | 224; 203; 399 | 1.6; 1.4; 1.3 |
| **Adaptive window** | 15; 23 | 25; 32 | 38; 52 | 61; 88 | 1.6; 1.7 |
| **Also outputs first** | 16; 14; 8; 12 | 49; 33; 17; 18 | 46; 33; 29; 32 | 91; 62; 172; 58 | 2.1; 1.5; 1.4; 1.5 |

- **Adaptive window.** It starts at 256. Each receipt adds half of its count while fewer than 192 retries are queued, and otherwise subtracts it. The runs used targets of 128 and 256.
  The signal is the hub's queue and not the round trip, so a long round trip lengthens the window, and the hub stays busy. One shard counts for at most half of it, or a dead one would hold the others until its timeout.
- **Outputs first.** A turn that has outputs or has done foreground work runs no background work, unless the previous one ran none. A background slice is 0.2 ms instead of 0.5.
  Once background work is 2.7 s behind a quarter of the thread, it gets that share again. Counting only full turns would not do: a thread at 90% has none, and its sweeps would fall behind without bound.

In the simulator's `serving-hub-upgrade`, with 500 to 24,000 waiters in four shards, the worst bystander's slowest call is 1.7 times its quiet one. With a timer on the hub every 2 ms it is 3.2 times,
because the queued retries then fill whole foreground turns. 500 waiters give 1.1 and 1.8. The tests assert 2 and 4.

## A timeout of zero sleeps

After [the event loop was shared](event-loop-sharing.md), the storm took 1.7 to 2.6 s, and a longer queue of retries (384, 512 or 1,024) changed nothing, although we had blamed the window.
The switch events showed the hub's worker asleep for 65 µs after each slice, a third of the time: `park_timeout` with a timeout of zero waits for the timer slack. The worker no longer parks then.

| Build | Bystanders: median | Maximum | Trades: median | Maximum | Storm, s | Clean-up, s |
|---|---|---|---|---|---|---|
| With that sleep | 20; 9; 11; 8 | 55; 59; 19; 13 | 41; 25; 31; 19 | 107; 171; 55; 29 | 2.6; 1.7; 2.2; 1.8 | 1.1; 0.7; 0.8; 0.8 |
| **Without** | 34; 11; 23 | 83; 21; 59 | 83; 36; 83 | 223; 65; 174 | 1.8; 1.6; 2.8 | 0.3; 0.4; 0.8 |
| Release 0.3 with LTO, alternating with the second row | 75; 20; 67 | 255; 49; 419 | 212; 48; 191 | 430; 117; 597 | 1.0; 1.0; 1.7 | 0.3; 0.2; 0.4 |

**The storm is 1.6 to 1.8 times as long as that of 0.3 here,** partly for the lack of LTO. The sleep may also have helped latency, by giving up the hub's core.
Other processes used those cores during the last two rows, so that needs a quiet machine.

## What failed

| Attempt | Result |
|---|---|
| A slice of 0.3 ms for the node's threads, by `sched_setattr` | No gain: bystanders' maximum of 123 ms. Threads with equal slices do not preempt each other. |
| `sched_yield` after each background slice | Storms of 4.2 s with the long window, and 2.0 and 3.0 s with the adaptive one, without lower latency. The hub loses its core. |
| A fixed window of 512 | A storm of 2.6 s, in a run that also yielded and used the fast register allocator. |
| Background entries of 1.2 or 0.3 ms instead of 3 | No change on real nodes or in the simulator. |
| Yielding for four turns in a row; slices of one step | About 10% in the simulator, which has no cost for a turn. Not kept. |
| Cranelift without optimization | The upgrade took 0.68 to 0.92 s instead of 1.07 to 1.13. But the guest's share of the hub's thread rose from 17 to 19%, so guests are about a tenth slower for good. Not kept. |
| Removing [the pause after an overdraft](overdraft-pause.md) | `broadcast` fails again, at 41.9 ms against 41.3. Its writer is foreground work, which these rules do not touch. |

## What limits it now

- **The storm** is about 1 s of compilation and then the hub's CPU time. Halving it needs a hub that is three times as fast, or fewer calls.
- **A wave of upgrades in every shard** delays calls by 200 to 500 ms on one machine. Each of the 80 nodes spends about 25 ms on instrumenting and loading the module, and three replicas of each shard store it, all within half a second.
  Separate machines share none of that. The instrumented module could travel with the machine code.
- Cold state and lazy migrations on the hub were not measured.
