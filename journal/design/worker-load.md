# One measure of load

## Problem

Each kernel measured its own slices. On 80 machines that figure misled placement in three ways:

- It began at 0% with each new leader, and needed 3.5 s of saturation to report 50%. The hub's leader was 1 s old when 341 components arrived.
- It omitted the worker's other shards unless there was a backlog, so three shards at 30% each all accepted more.
- It omitted sealing, replication, the followers' work and steal time.

Leadership read no load at all, except a veto if a thread had used half of a core in the last tick.

## Decision

The load is the share of the recent time in which the *worker* had inputs or was in a turn. The worker keeps the averages, over 0.2 s and 5 s, and sets them in each kernel at its takeover and every 25 ms.
The kernel's meter and the veto are deleted. `vatwork_shard_load_percent` exports it.

| Question | Choice | Why not otherwise |
|---|---|---|
| Wall time or CPU time? | Wall time, from the arrival of the first input | Steal time and a late wake-up delay calls as work does. The thread's CPU time includes the event loop. |
| Background slices? | They do not count. Their entries do. | They fill any spare time, and a call waits for at most one. A hub's upgrade would make every shard look full, and move components and leaderships. |
| Calls that wait for a full pipeline? | The worker counts as busy | Spawns must still avoid a shard whose commits lag. |
| A leadership arrives or leaves | The 5 s average restarts with a weight of 0.5 s | An idle worker that gets a saturating shard would report 17% after a second. Now it reports 67%. |
| One shard's part | The load is divided by the slices' cost, 120 µs for each of a leader's entries and 30 µs for a follower's | The first version capped a shard's part at three times its slices' cost. In the simulator a busy shard then looked small, and was handed to a worker that it saturated. |
| The simulator, whose turns take no time | The load is at least the foreground slices' cost | It needs no clock, and stays deterministic. |

The two entry costs are rough. In the records, a worker with only followers had a load of 3% at 300 syncs a second, and one with 750 deliveries and about 350 entries a second had 11%.

## What the figure means

From one `settlement` run of the earlier code on 80 two-core machines, in windows of 2 s with little steal time. The load here includes background slices.

| The worker's load, % | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 | 70 to 80 | 80 to 90 |
|---|---|---|---|---|---|---|---|---|
| An entry waits for its proposal and commit: median, ms | 2.8 | 3.1 | 3.5 | 4.3 | 5.0 | 6.5 | 8.6 | 10.9 |
| The machine is busy, % of one core | 62 | 86 | 103 | 110 | 117 | 124 | 131 | 146 |

So the delay follows 1 / (1 − load) closely enough to [choose leaders](leader-choice.md) by it. The change's own gain was not measured.

## Signals that remain

- Sync pacing reads the same busy time, with background slices, because they gain most from fewer syncs.
- The lazy third replica, the pipeline depth and frame batching save *packets*, whose cost is outside the worker. They read the machine's load. Their delays are bounded.
