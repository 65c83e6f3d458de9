# Bounding an upgrade's `start`

## Problem

The old version is paused while the new `start` runs, and `start` had the limits of any delivery: 10⁹ units of fuel and 131,072 writes. One that looped or rewrote 200,000 entries
paused a healthy component for 1 to 2 s before it failed, and for 11 s on a busy shard, where a yielded delivery got one turn in eight.

## Options

| Option | Why not |
|---|---|
| A limit of wall or CPU time | A good upgrade would pass its dry run and fail on a slow or busy machine. |
| The kernel's estimate of its own work | It depends on the cache, which a dry run warms. |
| Rehearse `start` while the old version serves, and pause only for one that succeeded | It would break no program, but a transaction's reads must stay valid while it is suspended. |
| Half of the thread for `start` | Repeated looping starts would take it from bystanders. It gets one owner's fair share. |
| **Limits of fuel and of syscalls** | Chosen: both are counts. |

Fuel alone was the first version. A syscall costs 2,000 units, so 10⁸ allowed 50,000 of them, and the rewrite still paused its callers for 206 to 325 ms. Hence 20,000 syscalls.

A fixed amount of fuel would have made a component with a large root impossible to upgrade, because every `start` decodes and encodes it. So the limit is
1,000 units for each byte if that is more, which is above 100 kB. Such a component pays as much for each call.

A spawn's `start` and a restore hook keep the ordinary limits. Neither pauses a version that could serve instead, and a lower limit would leave a restored component suspended.

## Result

`vatwork bench noisy-neighbor --nodes 1 --shards 2 --offences looping-start,rewriting-start`, three alternating runs. The machine had about three runnable threads for each core,
so these are upper bounds. The figures are the durations of the failed upgrades, and "before" also lacks the new scheduler.

| Load | Offence | Before, ms | After, ms |
|---|---|---|---|
| 2,000 calls/s | `looping-start` | 110 to 165 | 49 to 78 |
| | `rewriting-start` | 726 to 1,504 | 201 to 215 |
| 200,000 calls/s, which overloads it | `looping-start` | 331 to 743 | 109 to 233 |
| | `rewriting-start` | 1,880 to 3,673 | 402 to 783 |

The fastest run with the former limits made 131,072 writes in 450 ms, which implies about 70 ms of running time for 20,000. That was not measured on an idle machine.
On a saturated shard, the pause is still the running time divided by the component's share.

## Review: counts do not bound time

CPU time of one upgrade in the testkit, with a cold cache, a development build of the kernel and a busy machine, under the two counts alone:

| `start` | ms |
|---|---|
| An empty loop, small copies, divisions, denormal products | 4, 11, 31, 71 |
| Creating objects or timers, reading or writing 900 kB values, records of 4,000 references | 11 to 23 |
| Updates, inserts, scans, random reads, random seeks | 31, 44, 51, 60, 79 |
| 19,000 inserts and their commit | 80 |
| `memory.grow(0)` in a loop, which is a host call | 219 |
| Following random indexes through 16 MiB | **2,435** |
| With a root of 900 kB, and so nine times the fuel: scans, and those indexes | 467, **28,351** |

We had expected bulk memory instructions and large syscalls to be the slow ones, but both pay for each byte. A load costs one unit whether it takes 1 ns or 100,
so no weighting of instructions helps. The first option above therefore returned as a second limit: 150 ms of the thread's CPU time, and 150 ns for each byte of input,
checked at each yield. CPU time excludes other work and a starved process. The testkit and the simulator have no such clock, and stay deterministic.

On a real development node, those indexes now fail after 165 ms, or 323 ms with the largest root. Random reads and seeks after a restart reached their counts first, after about 140 ms, which
is why the limit is not 100 ms. A slower machine can thus fail a `start` that is near the counts; the old version then continues. Time spent waiting for the disk is still bounded only by the count.
