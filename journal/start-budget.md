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
